"""Tells schemathesis the rules of the API that OpenAPI can't state."""

import time
from typing import Any

import schemathesis
from schemathesis.openapi.checks import RejectedPositiveData, UseAfterFree


def filter_failure(_context: Any, failure: Exception, case: Any, response: Any) -> bool:
    """Returns false for a reply that one of those rules requires."""
    # DELETE cancels a command, which stays in the history.
    if isinstance(failure, UseAfterFree):
        return not (response.json()["cancel_requested"] or response.json()["state"] in ("refused", "lost", "failed"))
    if not isinstance(failure, RejectedPositiveData):
        return True
    body, error = case.body if isinstance(case.body, dict) else {}, response.json()["error"]
    command_id = body.get("id", "")
    return not (
        (len(command_id.encode()) > 64 and "expected 1 to 64" in error)
        or ((body.get("issued_at_ms") or 0) > time.time() * 1000 and "issued_at_ms" in error)
    )


schemathesis.hook(filter_failure)
