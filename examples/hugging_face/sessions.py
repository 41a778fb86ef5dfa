"""A small language model of sessions, in which each item usually follows its predecessor."""

import torch
from transformers import LlamaConfig, LlamaForCausalLM

ITEM_COUNT = 50


def build_model():
    config = LlamaConfig(
        vocab_size=ITEM_COUNT,
        hidden_size=32,
        intermediate_size=64,
        num_hidden_layers=1,
        num_attention_heads=2,
    )
    return LlamaForCausalLM(config)


def generate_sessions(count, seed):
    generator = torch.Generator().manual_seed(seed)
    strides = 1 + (torch.rand(count, 12, generator=generator) < 0.1)
    sessions = torch.randint(ITEM_COUNT, (count, 1), generator=generator) + strides.cumsum(1)
    return [{"input_ids": items, "labels": items} for items in sessions % ITEM_COUNT]
