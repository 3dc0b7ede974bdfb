"""With a stalled or failed airframe disk as the only fault, a fuel cut is dropped while its neighbours take effect.

Steps (six onboard hosts, three replicas, an airframe host on ext4): freeze that file system, and submit a release,
a fuel cut and a setpoint. The release and the setpoint take effect. The fuel cut is never bound, and is `refused`.
--io-error: the file system returns EIO instead of blocking.
--second-cut: a fuel cut, an engine restart and a fuel cut, 3 s apart. The valve reopens, and the last cut is `lost`.
--delay: a release, a setpoint and a fuel cut. The cut executes after 3.5 s.
--control: the disk works. The default variant and --io-error show the bug in about three runs of four.

Promises: B2, "exactly once unless both output controllers are down"; API-7; docs/airframe.md, "No output or effect
waits for a disk". Cause: `find_unresponsive_actuators` in crates/protocol/src/uplink/queue.rs judges the fuel actuator
by a mark request, which gets no reply while the release is unsynced, although the device would start the cut.

Needs root, a loop device, mkfs.ext4 and fsfreeze.
"""

import contextlib
import subprocess
import sys
import time

from fault_injection import enter_private_namespaces
from fuel_cut_support import check_fuel_cut, measure_fuel_cut_delay, submit_commands
from power_cut import LoopDisk
from routed_fleet import RoutedFleet

from fleet import run_main


def test_fuel_cut(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet, contextlib.ExitStack() as fleet.exit_stack:
        gateway, disk = fleet.gateway_hosts[0], LoopDisk(fleet, fleet.airframe_hosts[0])
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(3)
        with contextlib.ExitStack() as fault_stack:
            if "--control" not in sys.argv and "--io-error" in sys.argv:
                disk.shut_down_filesystem()
            elif "--control" not in sys.argv:
                subprocess.run(["fsfreeze", "--freeze", disk.directory], check=True)
                fault_stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", disk.directory])
            time.sleep(1.5)
            if "--second-cut" in sys.argv:
                for actions in (dict(first_cut="cut-fuel-valve"), dict(restart="restart-engine")):
                    submit_commands(fleet, gateway, **actions)
                    time.sleep(3)
                actions = dict(cut="cut-fuel-valve")
            elif "--delay" in sys.argv:
                actions = dict(release="release-cargo", heading="set-heading", cut="cut-fuel-valve")
            else:
                actions = dict(release="release-cargo", cut="cut-fuel-valve", heading="set-heading")
            start_time = time.time()
            submit_commands(fleet, gateway, **actions)
            delay_s = measure_fuel_cut_delay(fleet, start_time, 11)
            status = fleet.get_json(gateway, "/v1/aircraft/0")
            events = fleet.list_pages(gateway, "/v1/history/events?kind=disk_failed", "events")
            print(f"alert={status['alert']!r}, record_failing={status.get('record_failing')}, disk_failed={events}")
        return check_fuel_cut(fleet, gateway, delay_s)


run_main(test_fuel_cut)
