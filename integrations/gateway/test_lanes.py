import os
import signal

from fleet import Fleet, wait_until


def test_one_silent_lane_of_three_is_a_warning_and_two_are_critical(stopped_fleet: Fleet) -> None:
    fleet = stopped_fleet
    fleet.start_processes("--surface-lanes", "3")
    processes = fleet.send_request("aircraft/0")["processes"]
    pids = {process["lane"]: process["pid"] for process in processes if process["name"] == "actuator:surfaces"}
    assert sorted(pids) == [0, 1, 2]

    def pause_lane(lane: int) -> tuple[str, str]:
        os.kill(pids[lane], signal.SIGSTOP)
        reason = f"actuator:surfaces lane {lane} is silent"
        wait_until(lambda: reason in fleet.send_request("aircraft/0")["alert_reasons"], reason)
        aircraft = fleet.send_request("aircraft/0")
        return aircraft["mode"], aircraft["alert"]

    assert [pause_lane(0), pause_lane(2)] == [("flying", "warning"), ("safe_state", "critical")]
