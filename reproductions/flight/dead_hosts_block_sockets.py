"""When some machines are powered off, aircraft that have no process on them fall into the safe state again and again.

Steps, with 36 aircraft on 12 onboard hosts, one airframe host and one gateway host. The placement puts the even
aircraft on hosts 0, 2, ... and the odd ones on hosts 1, 3, ...
1. The fleet flies. The six odd hosts are killed, and their addresses are routed to an Ethernet link (a veth pair in the
   script's namespace) on which nobody answers ARP, as for machines without power.
2. For 25 s the even aircraft's missed frames are counted.
With --control the same hosts are killed and routed to the same link, but have static ARP entries.

Promises: liveness in docs/fault-model.md, FLT-2 and B6 (these aircraft have no fault at all); docs/architecture.md:
"Aircraft share nothing but a ground gateway".

The cause and the fix are in journal/bug-034-dead-hosts-fill-send-buffer.md.
"""

import json
import time
from pathlib import Path

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import BASE_PORT, get_json, require_setup
from fault_injection import run_ip

from fleet import HTTP_PORT, run_main

AIRCRAFT_COUNT = 36
DURATION_S = 25
MAX_MISSED_SHARE = 0.01


class TwelveHostTestbed(Testbed):
    def configure_hosts(self, onboard_count: int, gateway_count: int, version: int = 2) -> None:
        self.onboard_hosts = [f"{self.address_prefix}.{101 + index}" for index in range(onboard_count)]
        self.gateway_hosts, self.airframe_hosts = [f"{self.address_prefix}.11"], [f"{self.address_prefix}.21"]
        self.hosts = self.onboard_hosts + self.gateway_hosts + self.airframe_hosts
        settings = dict(
            version=version,
            aircraft=self.aircraft_count,
            base_port=BASE_PORT,
            hosts=self.onboard_hosts,
            gateway_hosts=self.gateway_hosts,
            airframe_hosts=self.airframe_hosts,
        )
        (self.root / "fleet.toml").write_text(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
            + f'[[gateway]]\nhost = "{self.gateway_hosts[0]}"\nlisten = "{self.gateway_hosts[0]}:{HTTP_PORT}"\n'
        )
        require_setup(self.generate_keys().returncode == 0, "gerrow keygen failed")


def route_to_silent_links(sources: list[str], dead_hosts: list[str], has_static_arp: bool) -> None:
    """Gives each of `sources` its own link, since each machine has its own neighbor table."""
    run_ip("rule", "add", "pref", "32000", "lookup", "local")
    run_ip("rule", "del", "pref", "0")
    for index, source in enumerate(sources):
        link, table = f"lan{index}", str(100 + index)
        run_ip("link", "add", "name", link, "type", "veth", "peer", "name", f"switch{index}")
        run_ip("link", "set", f"switch{index}", "arp", "off", "up")
        run_ip("link", "set", link, "up")
        # This setting belongs to the script's own interface. It allows loopback addresses on it.
        Path(f"/proc/sys/net/ipv4/conf/{link}/route_localnet").write_text("1")
        run_ip("route", "add", "default", "dev", link, "table", table)
        for host in dead_hosts:
            if has_static_arp:
                run_ip("neighbor", "add", host, "lladdr", "02:00:00:00:00:01", "dev", link)
            run_ip("rule", "add", "pref", "10", "from", source, "to", host, "lookup", table)


def test_other_aircraft_fly(binary: str) -> str | None:
    enter_testbed_namespaces()
    with TwelveHostTestbed(
        binary, onboard_count=12, aircraft_count=AIRCRAFT_COUNT, has_external_physics=False
    ) as fleet:

        def list_even_aircraft() -> list[dict]:
            return get_json(fleet.gateway, "/v1/aircraft")["aircraft"][::2]

        fleet.start_hosts()
        fleet.wait_for_flight()
        dead_hosts = fleet.onboard_hosts[1::2]
        require_setup(
            all(number % 2 or name == "airframe" for host in dead_hosts for number, name in fleet.list_children(host)),
            "an even aircraft has a process on an odd host",
        )
        fleet.stop_hosts(*dead_hosts)
        route_to_silent_links(fleet.airframe_hosts + fleet.gateway_hosts, dead_hosts, has_static_arp=IS_CONTROL)
        time.sleep(2)
        before, safe_aircraft = list_even_aircraft(), set()
        for _ in range(DURATION_S * 5):
            time.sleep(0.2)
            after = list_even_aircraft()
            safe_aircraft |= {status["number"] for status in after if status["mode"] == "safe_state"}
        missed_count, frame_count = (
            sum(last[key] - first[key] for first, last in zip(before, after, strict=False))
            for key in ("missed_frame_count", "frame")
        )
        summary = (
            f"the {len(after)} aircraft without a fault missed {missed_count} of {frame_count} frames, and "
            f"{len(safe_aircraft)} of them were seen in the safe state"
        )
        print(summary)
        return summary if missed_count > MAX_MISSED_SHARE * frame_count else None


run_main(test_other_aircraft_fly)
