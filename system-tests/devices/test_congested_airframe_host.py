"""An airframe host whose link has about twice the capacity that its aircraft need in steady flight."""

from concurrent.futures import ThreadPoolExecutor

from launcher import CreateFleet, Topology
from launcher.network import delay_packets

AIRCRAFT_COUNT = 8
TOPOLOGY = Topology(
    aircraft_count=AIRCRAFT_COUNT, onboard_count=3, ground_count=1, has_airframe_host=True, is_routed=True
)


def test_bug_1451_command_for_every_aircraft_does_not_keep_the_link_congested(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)

    def release_cargo(aircraft: int) -> str:
        fleet.api.post_command(f"drop-{aircraft}", "release-cargo", aircraft=aircraft, wait_ms=0)
        return str(fleet.api.wait_for_final_state(f"drop-{aircraft}", 15)["state"])

    with (
        delay_packets([fleet.machines[-1]], fleet.onboard, 0.001, rate_kbit_s=2400),
        ThreadPoolExecutor(AIRCRAFT_COUNT) as executor,
    ):
        assert list(executor.map(release_cargo, range(AIRCRAFT_COUNT))) == ["executed"] * AIRCRAFT_COUNT
