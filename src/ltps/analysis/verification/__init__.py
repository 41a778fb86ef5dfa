"""Checks event logs against the promises.

This package imports the event schemas and no protocol code: every rule is restated here.
"""

from ltps.analysis.verification.check import PromiseResult
from ltps.analysis.verification.verifier import (
    VerificationExitCode,
    VerificationResult,
    Verifier,
    verify_records,
)

__all__ = [
    "PromiseResult",
    "VerificationExitCode",
    "VerificationResult",
    "Verifier",
    "verify_records",
]
