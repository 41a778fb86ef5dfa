"""A table must accept the same ids after `convert_for_serving` as before."""

import torch

import ltps.torch
from tests.known_issues.support import mark_known_issue


@mark_known_issue("the graph of a converted table cannot branch on the layout of its ids")
def test_converted_table_accepts_jagged_ids():
    table = ltps.torch.DynamicEmbeddingBag(3, "sum")
    ids = torch.nested.nested_tensor_from_jagged(torch.arange(5), torch.tensor([0, 1, 5]))
    expected = table.eval()(ids)
    torch.testing.assert_close(ltps.torch.convert_for_serving(table)(ids), expected)
