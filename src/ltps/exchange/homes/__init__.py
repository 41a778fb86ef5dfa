"""Moves each table row to the site that uses it most (journal/homes.md).

An owner counts uses, and announces that some rows move at a later step N. Aggregators route the
steps from N on to the new owners. The rows leave once the shared rows of step N - 1 are applied,
and their new owner does not complete that step without them, so every version has each row once.
Gradients of earlier steps that arrive afterwards follow the rows.
"""
