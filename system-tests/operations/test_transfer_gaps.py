"""B2 and DUR-2: a gateway hands an aircraft over only once its journal has every command of that aircraft."""

from contextlib import ExitStack

from launcher import CreateFleet, RecordingPhysics, Topology, require_setup, wait_until

TOPOLOGY = Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2, has_external_physics=True)


def test_bug_1100_id_with_the_target_prefix_executes_once_after_a_lost_journal(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    fleet = start_fleet(TOPOLOGY)
    source, target = fleet.replicas
    command_id = target.api.get_json("/v1/gateway")["id_prefix"] + "drop"
    expected = target.api.retry_command(command_id, "release-cargo").body
    require_setup(expected["state"] == "executed", f"expected an executed command, got {expected}")

    def has_arrived() -> bool:
        return bool(target.api.send_request("GET", "/v1/gateway").body.get("active_aircraft") == [0, 1])

    def is_waiting_for_history() -> bool:
        return "may lack commands" in str(source.api.send_request("GET", "/v1/fleet/changes/move").body)

    with ExitStack() as pauses:
        # The source can't fetch the lost command meanwhile.
        for index in range(2):
            pauses.enter_context(fleet.get_process(f"controller:{index}").pause())
        source.kill()
        source.erase_disk()
        source.start()
        body = {"id": "move", "change": {"transfer_aircraft": {"aircraft": 0, "gateway": 1}}}
        wait_until(lambda: source.api.send_request("POST", "/v1/fleet/changes", body).status == 200, "acceptance")
        wait_until(lambda: has_arrived() or is_waiting_for_history(), "the transfer ends or waits")
        reply = target.api.post_command(command_id, "release-cargo", wait_ms=3000)
        assert reply.status == 503 or reply.body["executed_frame"] == expected["executed_frame"], reply
    wait_until(has_arrived, "the aircraft has arrived")
    actual = target.api.retry_command(command_id, "release-cargo").body
    assert (actual["state"], actual["executed_frame"]) == ("executed", expected["executed_frame"]), actual
    assert physics.list_actions() == ["release-cargo"]
