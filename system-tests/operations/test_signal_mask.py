"""OPS-7: the supervisor doesn't depend on the signal mask that it inherits."""

from launcher import CreateFleet, Topology


def test_bug_1037_process_restarts_although_sigchld_was_blocked(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1))
    [machine] = fleet.onboard
    machine.stop()
    machine.build_command = lambda address: ["env", "--block-signal=CHLD", *fleet.build_command(address)]
    machine.start()
    fleet.wait_until_healthy()
    actuator = fleet.get_process("actuator:cargo")
    actuator.kill()
    assert fleet.get_process("actuator:cargo").pid != actuator.pid
