"""The workers' fork server imports this last, so that its processes share the wrapped classes."""

from ltps.worker.epoch_calls import watch_classes

watch_classes()
