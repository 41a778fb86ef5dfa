"""Marks for the tests of docs/known-issues.md.

Each test asserts the correct behavior. After a fix, remove its mark and its line on that page.
`pytest --runxfail tests/known_issues` shows how each one fails.
"""

import pytest


def mark_known_issue(reason, strict=True):
    """Pass `strict=False` only if the bug depends on timing."""
    return pytest.mark.xfail(strict=strict, raises=AssertionError, reason=reason)


def create_case(name, reason, *values, strict=True):
    return pytest.param(*values, id=name, marks=mark_known_issue(reason, strict))
