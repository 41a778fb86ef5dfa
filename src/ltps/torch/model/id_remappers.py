"""Refuses modules that would map one raw id to different rows of a table on different workers."""

from torch import nn

_REMAPPER_CLASS_NAMES = ("ManagedCollisionModule", "GenericITEPModule")
"""TorchRec's base classes, by name, so that TorchRec is no dependency."""
_BASE_BUFFER_NAMES = {"_output_segments_tensor", "_current_iter_tensor"}
"""A subclass with no other state, such as a hash function, maps ids equally on all workers."""


def find_id_remappers(model: nn.Module) -> dict[str, nn.Module]:
    """Return the modules that assign rows to the ids that they see in training mode, by name."""
    return {
        name: module
        for name, module in model.named_modules()
        if any(
            base.__module__.startswith("torchrec.") and base.__name__ in _REMAPPER_CLASS_NAMES
            for base in type(module).__mro__
        )
        and module.state_dict().keys() - _BASE_BUFFER_NAMES
    }


def check_remappers_frozen(remappers: dict[str, nn.Module]) -> None:
    for name, module in remappers.items():
        if module.training:
            raise RuntimeError(
                f"{name!r}: in training mode, {type(module).__name__} assigns rows to the ids of "
                "this worker's batches, so the workers would train one id in different rows. Use "
                "ltps.torch.DynamicEmbeddingBag or DynamicEmbedding, which take raw ids; or load a "
                "mapping on all workers and call eval() on that module; or use one worker"
            )
