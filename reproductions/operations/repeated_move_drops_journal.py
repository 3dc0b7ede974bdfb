"""The documented move, repeated after its installation was interrupted, drops an aircraft's rows and exits with 0.

Steps: a fleet of two gateways shrinks from four aircraft to two, so aircraft 1 moves from gateway 0 to gateway 1. The
`ssh` to the last machine fails during the installation. The operator removes `old` and `new`, without which the
commands fail at `mkdir old`, and runs them again. With --control the first run succeeds.

Promises: DUR-4, "Commands are never deleted"; docs/deployment.md, "It refuses to go on without an old machine's data".

This is fixed: see journal/bug-416-repeated-move-drops-journal.md.
"""

import shutil
import time

import operations_support
from deployment import get_json, require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated


def run_interrupted_move(fleet: ReconfigurableDeployment, failing_host: str) -> None:
    commands = operations_support.MOVE_COMMANDS
    failure = f"shift; [[ $host == {failing_host} && $* == *incoming* ]] && return 255;"
    operations_support.MOVE_COMMANDS = commands.replace("shift;", failure)
    try:
        operations_support.move_data(fleet, fleet.hosts)
    except RuntimeError as error:
        require_setup("exited with 255" in str(error), str(error))
    operations_support.MOVE_COMMANDS = commands
    for name in ("old", "new"):
        shutil.rmtree(fleet.root / name)


def test_repeated_move(binary: str) -> str | None:
    first, second = list_addresses(101, 2)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(4, list_addresses(1, 1), [[first], [second]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        expected = execute_action(first, 1, "drop", "release-cargo")
        time.sleep(3)
        events = get_json(first, "/v1/history/events?aircraft=1")["events"]
        fleet.terminate_hosts()
        fleet.write_fleet_file(2, list_addresses(1, 1), [[first], [second]])
        fleet.run_keygen()
        if not IS_CONTROL:
            run_interrupted_move(fleet, second)
        operations_support.move_data(fleet, fleet.hosts)
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(3)
        actual = get_json(second, "/v1/command?id=drop")
        times = {event["time_unix_us"] for event in get_json(second, "/v1/history/events?aircraft=1")["events"]}
        lost_count = sum(event["time_unix_us"] not in times for event in events)
        if lost_count or actual.get("stages") != expected["stages"]:
            return (
                f"{lost_count} of {len(events)} events are lost; stages {actual.get('stages')} != {expected['stages']}"
            )
    return None


run_isolated(test_repeated_move)
