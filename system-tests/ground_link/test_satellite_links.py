"""Commands and alerts over slow links, behind address translation, and with a failed link or relay."""

import contextlib
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from launcher import CreateFleet, Fleet, RecordingPhysics, Topology, wait_until
from launcher.network import Interface, add_second_interface, delay_packets, drop_packets, translate_addresses

OUTAGE_S = 70


def create_topology(replica_count: int, settings: dict[str, Any]) -> Topology:
    return Topology(
        onboard_count=2,
        ground_count=replica_count,
        replica_count=replica_count,
        is_routed=True,
        has_external_physics=True,
        fleet_settings=settings,
    )


@contextlib.contextmanager
def emulate_link(fleet: Fleet, link: list[Interface], round_trip_s: float, rate_kbit_s: float) -> Iterator[None]:
    with (
        delay_packets(link, fleet.replicas, round_trip_s / 2, rate_kbit_s=rate_kbit_s, is_symmetric=False),
        delay_packets(fleet.replicas, link, round_trip_s / 2, rate_kbit_s=rate_kbit_s, is_symmetric=False),
    ):
        yield


def execute_releases(fleet: Fleet, prefix: str, count: int, interval_s: float, **options: Any) -> None:
    with ThreadPoolExecutor(count) as executor:
        futures = []
        for index in range(count):
            futures.append(executor.submit(fleet.api.retry_command, f"{prefix}-{index}", "release-cargo", **options))
            time.sleep(interval_s)
    replies = [future.result().body for future in futures]
    assert [reply.get("state") for reply in replies] == ["executed"] * count, replies


def list_link_alerts(fleet: Fleet) -> list[str]:
    return [reason for reason in fleet.api.get_aircraft()["alert_reasons"] if "relay:" in reason]


def test_commands_execute_at_22_kbit_s_with_a_round_trip_of_4_s_and_5_percent_loss(
    physics: RecordingPhysics, create_fleet: CreateFleet
) -> None:
    fleet = create_fleet(create_topology(1, {"tuning.max_ground_round_trip_ms": 4000}))
    link = [Interface(machine.address) for machine in fleet.onboard]
    with emulate_link(fleet, link, 4, 22), drop_packets(link, fleet.replicas, share=0.05, match='iifname "v*"'):
        fleet.start_machines()
        fleet.wait_until_healthy(120)
        execute_releases(fleet, "slow", 4, 5, ttl_ms=60_000, wait_ms=30_000)
        for state in fleet.api.get_aircraft()["links"]:
            assert 4000 <= state["round_trip_ms"] < 5500
            assert 2 < state["kbit_s_from_aircraft"] < 22
    assert physics.list_actions() == ["release-cargo"] * 4


def test_aircraft_behind_address_translation_changes_its_address_loses_a_link_and_has_an_outage(
    physics: RecordingPhysics, create_fleet: CreateFleet
) -> None:
    fleet = create_fleet(create_topology(3, {"ground_interfaces": ["eth0", "eth1"]}))
    links = [[Interface(machine.address) for machine in fleet.onboard], list(map(add_second_interface, fleet.onboard))]
    with (
        emulate_link(fleet, links[0], 0.06, 352),
        emulate_link(fleet, links[1], 0.6, 88),
        contextlib.ExitStack() as translations,
    ):

        def replace_addresses(generation: int) -> None:
            translations.close()
            for index, link in enumerate(links):
                translations.enter_context(
                    translate_addresses(link, fleet.replicas, f"198.18.{generation}.{index + 1}")
                )

        replace_addresses(0)
        fleet.start_machines()
        fleet.wait_until_healthy()
        execute_releases(fleet, "first-address", 2, 0.2)
        replace_addresses(1)
        execute_releases(fleet, "second-address", 4, 0.2)

        with drop_packets(links[0], fleet.replicas):
            execute_releases(fleet, "one-link", 4, 1)
            expected = ["relay:0 on link 0 is silent", "relay:1 on link 0 is silent"]
            wait_until(lambda: list_link_alerts(fleet) == expected, "the alert names the failed link")
            assert fleet.api.get_aircraft()["accepts_commands"]
            fleet.get_leader().kill()
            fleet.start_machines()
            execute_releases(fleet, "new-leader", 1, 0, ttl_ms=30_000, wait_ms=30_000)
        fleet.wait_until_healthy()

        with contextlib.ExitStack() as outage:
            # The first command executes, and its receipt is lost. The second never arrives.
            outage.enter_context(drop_packets(links[0] + links[1], fleet.replicas, is_symmetric=False))
            fleet.api.post_command("unacknowledged", "release-cargo", wait_ms=0)
            wait_until(lambda: len(physics.list_actions()) == 12, "the command executes", interval_s=0.01)
            outage.enter_context(drop_packets(fleet.replicas, links[0] + links[1], is_symmetric=False))
            start_ms = int(time.time() * 1000)
            end_s = time.monotonic() + OUTAGE_S
            fleet.api.post_command("expires", "restart-engine", ttl_ms=60_000, wait_ms=0)
            wait_until(lambda: fleet.api.get_aircraft()["mode"] == "unreachable", "the aircraft is unreachable")
            replace_addresses(2)
            while time.monotonic() < end_s:
                aircraft = fleet.api.get_aircraft()
                assert (aircraft["alert"], aircraft["accepts_commands"]) == ("critical", False)
                time.sleep(1)
        assert fleet.api.wait_for_final_state("unacknowledged", 30)["state"] == "executed"
        assert fleet.api.wait_for_final_state("expires", 30)["state"] == "refused"
        fleet.wait_until_healthy()
        path = f"/v1/aircraft/0/telemetry?until_ms={start_ms + 65_000}&duration_ms=60000"
        wait_until(
            lambda: all(len(replica.api.get_json(path)["points"]) >= 59 for replica in fleet.replicas),
            "each replica has the telemetry of the outage",
            90,
            0.5,
        )
    assert physics.list_actions() == ["release-cargo"] * 12


def test_stopped_relay_costs_no_command_and_is_named(physics: RecordingPhysics, start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(has_external_physics=True))
    for name in ("relay:0", "relay:1"):
        with fleet.machines[0].keep_process_down(name):
            execute_releases(fleet, name, 4, 0.3)
            wait_until(lambda name=name: list_link_alerts(fleet) == [f"{name} is silent"], f"the alert names {name}")
            assert fleet.api.get_aircraft()["accepts_commands"]
        fleet.wait_until_healthy()
    assert physics.list_actions() == ["release-cargo"] * 8
