"""API-2, API-3: what a replica holds without having committed it changes no answer."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from launcher import CreateFleet, RecordingPhysics, Topology, repeat_in_background, require_setup, wait_until
from launcher.network import drop_packets

TOPOLOGY = Topology(onboard_count=1, ground_count=3, replica_count=3, has_external_physics=True, is_routed=True)


@pytest.mark.parametrize("is_restored", [True, False])
def test_uncommitted_refusal_of_an_earlier_leader_hides_no_execution(
    physics: RecordingPhysics, start_fleet: CreateFleet, is_restored: bool
) -> None:
    fleet = start_fleet(TOPOLOGY)
    with fleet.get_process("actuator:cargo").pause():
        time.sleep(4)
        leader, followers = fleet.get_replica_roles()
        reply = leader.api.post_command("drop", "release-cargo", wait_ms=0, ttl_ms=60_000)
        require_setup(reply.status == 200, f"the submission got {reply}")
        with fleet.isolate_machines(leader):
            leader.api.send_request("DELETE", "/v1/commands/drop", timeout_s=0.45)
            leader.stop()
            # Their connections could otherwise still deliver the cancellation.
            for follower in followers:
                follower.get_process("gateway").kill()
    wait_until(lambda: followers[0].api.get_command("drop").body.get("state") == "executed", "the release executes")
    time.sleep(2)
    for follower in followers:
        follower.stop()
    followers[0].erase_disk()
    if is_restored:
        fleet.read_output("backup", "backup", "--data-directory", leader.address)
        leader.erase_disk()
        followers[1].erase_disk()
        fleet.read_output("restore", "backup", "--data-directory", leader.address)
    else:
        leader.start()
        followers[0].start()
        time.sleep(6)
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert followers[1].api.post_command("drop", "release-cargo", ttl_ms=60_000).body["state"] == "executed"
    assert physics.list_actions() == ["release-cargo"]


def test_stored_submission_gets_no_429_from_an_overloaded_follower(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    fleet = start_fleet(TOPOLOGY)
    leader, (follower, other) = fleet.get_replica_roles()
    leader.api.execute_command("turn", "set-heading", value=90)
    with (
        fleet.get_process("controller:0").pause(),
        fleet.get_process("controller:1").pause(),
        follower.get_process("gateway").inject_into_calls("pread64", "delay_enter=400ms"),
        repeat_in_background(lambda _: threading.Thread(target=follower.api.get_command, args=["turn"]).start(), 0.02),
        ThreadPoolExecutor(1) as executor,
    ):
        time.sleep(1)
        with drop_packets([leader, other], [follower], is_symmetric=False, match="tcp dport 6000"):
            submission = executor.submit(follower.api.post_command, "drop", "release-cargo", wait_ms=0, ttl_ms=60_000)
            time.sleep(1.2)
    assert submission.result().status != 429 or leader.api.get_command("drop").status == 404
