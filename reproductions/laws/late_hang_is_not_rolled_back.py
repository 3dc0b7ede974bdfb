"""A law that hangs 2.9 s after each reset gets no rollback.

With --control it hangs after 2.4 s. The program is LAW_PROGRAM, or else built from GERROW_URL.
Promise: docs/control-law.md (a law that fails within 3 s of each reset gets the rollbacks).
"""

import os

from engineer_tools import IS_CONTROL, LocalFleet, build_user_crate, create_temporary_directory, require_setup
from late_failure_law import SOURCE

from fleet import run_main, wait_until


def test_rollback(_: str) -> str | None:
    environment = dict(LAW_CONDITION="always", LAW_FAILURE="hang", LAW_FRAME_COUNT="120" if IS_CONTROL else "145")
    with create_temporary_directory() as directory:
        program = os.environ.get("LAW_PROGRAM") or build_user_crate(directory, "late-hang", {"src/main.rs": SOURCE})
        with LocalFleet(program, directory / "fleet", environment=environment) as fleet:
            reply = fleet.submit_command("turn", "set-heading", value=200)
            require_setup(reply.get("state") == "executed", f"expected state 'executed', got {reply}")

            def get_heading_deg() -> float | None:
                return (fleet.get_status().get("setpoints") or {}).get("heading_deg")

            require_setup(wait_until(lambda: get_heading_deg() == 200, 2), "heading_deg did not become 200 within 2 s")
            return None if wait_until(lambda: get_heading_deg() == 90, 45, 0.1) else "no rollback within 45 s"


run_main(test_rollback)
