"""Tells schemathesis the rules of the API that OpenAPI can't state."""

import json
import re
import time
from typing import Any

import schemathesis
from schemathesis.core.failures import AcceptedNegativeData
from schemathesis.openapi.checks import RejectedPositiveData, UseAfterFree


def is_invalid_change(change: Any, error: str, description: Any) -> bool:
    """The schemas of a change permit any number of keys, unknown fields, any tail number, and 1.0 for an integer."""
    has_other_key_count = isinstance(change, dict) and len(change) != 1
    described_field = re.search(r"unknown field `([a-z_]{4,})`", error)
    is_described = described_field and f'"{described_field[1]}":' in json.dumps(description)
    has_unknown_field = "unknown field" in error and not is_described
    names_other_rule = ".tail_numbers" in error or "invalid type: floating point" in error
    return error.startswith("Failed to") and (has_other_key_count or has_unknown_field or names_other_rule)


def filter_failure(_context: Any, failure: Exception, case: Any, response: Any) -> bool:
    """Returns false for a reply that one of those rules requires."""
    # DELETE cancels a command, which stays in the history.
    if isinstance(failure, UseAfterFree):
        return not (response.json()["cancel_requested"] or response.json()["state"] in ("refused", "lost", "failed"))
    # A malformed command of a batch has the status 400 in its own result.
    if isinstance(failure, AcceptedNegativeData) and (case.method.upper(), case.path) == ("POST", "/v1/commands"):
        return all(result["status"] != 400 for result in response.json()["results"])
    if not isinstance(failure, RejectedPositiveData):
        return True
    body, error = case.body if isinstance(case.body, dict) else {}, response.json()["error"]
    command_id, description = body.get("id", ""), case.operation.schema.raw_schema
    return not (
        (len(command_id.encode()) > 64 and "expected 1 to 64" in error)
        or ((body.get("issued_at_ms") or 0) > time.time() * 1000 and "issued_at_ms" in error)
        or (case.path.startswith("/v1/fleet/") and is_invalid_change(body.get("change", body), error, description))
    )


schemathesis.hook(filter_failure)
