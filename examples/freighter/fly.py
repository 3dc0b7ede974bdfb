"""Flies flight.toml on JSBSim, with one `gerrow run` for each host on loopback, and checks what the aircraft did.

It needs the packages of integrations/requirements.txt, and integrations/ in PYTHONPATH.
"""

import argparse
import json
import math
import secrets
import socket
import subprocess
import threading
import time
import tomllib
from pathlib import Path

from matplotlib.figure import Figure
from twin import START_DEG, Twin

from physics_server import MAX_DATAGRAM_BYTES, Json, PhysicsServer

SCENARIO_PATH = Path(__file__).with_name("flight.toml")
SCENARIO = tomllib.loads(SCENARIO_PATH.read_text())
DEGREE_M = 111_195
FRAMES_PER_S = 50
START_DELAY_S = 5
MAX_MISS_M = 100


def project_position(latitude: float, longitude: float) -> tuple[float, float]:
    """Returns the meters east and north of home."""
    return (longitude - START_DEG[1]) * DEGREE_M * math.cos(math.radians(latitude)), (
        latitude - START_DEG[0]
    ) * DEGREE_M


def get_position(frame: Json) -> tuple[float, float]:
    return project_position(frame["sensors"]["gps_latitude"], frame["sensors"]["gps_longitude"])


WAYPOINTS = [project_position(row["latitude"], row["longitude"]) for row in SCENARIO["command"][0]["value"]]


def list_frames(frames: list[Json], mode: str) -> list[Json]:
    return [frame for frame in frames if frame["telemetry"]["flown_mode"] == mode]


def serve_physics(server: PhysicsServer, listener: socket.socket) -> None:
    while True:
        datagram, sender = listener.recvfrom(MAX_DATAGRAM_BYTES)
        listener.sendto(server.answer_datagram(datagram), sender)


def run_hosts(program: Path, directory: Path, physics_port: int) -> list[Json]:
    """Fails if a promise is violated or the replay differs. Returns the replayed frames."""
    (directory / "secret").write_bytes(secrets.token_bytes(32))
    network = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
    outputs = [directory / f"host-{index}" for index in range(SCENARIO["hosts"])]
    hosts = ",".join(f"{network}.{index + 1}" for index in range(len(outputs)))
    command = [f"{program}", "run", f"{SCENARIO_PATH}", f"--hosts={hosts}", f"--secret-file={directory}/secret"]
    command += [
        f"--start-time={int(time.time()) + START_DELAY_S}",
        f'--set=airframe.external="127.0.0.1:{physics_port}"',
    ]
    runners = [
        subprocess.Popen(
            [*command, f"--host-index={index}", f"--output-directory={output}"],
            stdout=subprocess.DEVNULL if index else None,
        )
        for index, output in enumerate(outputs)
    ]
    assert [runner.wait() for runner in runners] == [0] * len(runners)
    replay = subprocess.check_output([program, "replay", *outputs, "--export", directory / "frames.jsonl"], text=True)
    print(replay, end="")
    assert "bit for bit" in replay
    frames = [json.loads(line) for line in (directory / "frames.jsonl").read_text().splitlines()]
    # The link works again after the scenario's duration.
    end_frame = list_frames(frames, "Route")[0]["frame"] + FRAMES_PER_S * (SCENARIO["duration_s"] - 5)
    return [frame for frame in frames if frame["frame"] < end_frame]


def check_flight(frames: list[Json], effects: list[Json]) -> None:
    assert [(total["name"], total["arguments"], total["count"]) for total in effects] == [
        ("release-cargo", {"bay": "Aft"}, 1),
        ("cut-fuel-valve", {"side": "Left"}, 1),
    ]
    on_route = list_frames(frames, "Route")
    indexes = [frame["telemetry"]["active_waypoint"] for frame in on_route]
    assert indexes == sorted(indexes) and set(indexes) == set(range(len(WAYPOINTS)))
    assert any(frame["reset"] and frame["telemetry"]["active_waypoint"] > 0 for frame in on_route)
    track = [get_position(frame) for frame in frames]
    max_miss_m = max(min(math.dist(position, waypoint) for position in track) for waypoint in WAYPOINTS)
    assert max_miss_m < MAX_MISS_M, max_miss_m

    high_frames = [frame for frame in frames if frame["sensors"]["altitude"] > 770]
    assert len(high_frames) > 1000 and all(frame["sensors"]["radar_altitude"] is None for frame in high_frames)
    assert not any(frame["sensor_flags"]["invalid"] for frame in high_frames)

    after_route = [frame for frame in frames if frame["frame"] > on_route[-1]["frame"]]
    assert after_route == list_frames(after_route, "Return")
    assert after_route[-1]["sensors"]["engine_speeds_0"] < 10 < 60 < after_route[-1]["sensors"]["engine_speeds_1"]
    home_miss_m = min(math.hypot(*get_position(frame)) for frame in after_route)
    assert home_miss_m < MAX_MISS_M, home_miss_m
    print(
        f"It passed each of {len(WAYPOINTS)} waypoints within {max_miss_m:.0f} m, and home within {home_miss_m:.0f} m."
    )


def plot_track(frames: list[Json], path: Path) -> None:
    figure = Figure(figsize=(9, 5.2), layout="constrained")
    axes = figure.subplots()
    for mode, label in ("Route", "on the route"), ("Return", "returning, with the link lost"):
        track = [
            get_position(frame) if frame["telemetry"]["flown_mode"] == mode else (math.nan,) * 2 for frame in frames
        ]
        axes.plot(*zip(*track, strict=True), label=label)
    axes.plot(*zip(*WAYPOINTS, strict=True), "k.", label="waypoints")
    start_frame = list_frames(frames, "Route")[0]["frame"]
    labels = {"pause": "safe state", "byzantine": "a channel lies", "partition": "link lost"}
    for entry in [*SCENARIO["command"][3:], *SCENARIO["fault"]]:
        frame_number = start_frame + FRAMES_PER_S * entry["at_s"]
        position = get_position(next(frame for frame in frames if frame["frame"] >= frame_number))
        if entry.get("kind") == "kill":
            axes.plot(*position, "rx", label="a host is killed" if entry["target"] == "host:0" else None)
        else:
            style: Json = {"textcoords": "offset points", "ha": "right", "arrowprops": {"arrowstyle": "-"}}
            offset = (20, -40) if position[1] > 1200 else (-30, 15)
            axes.annotate(entry.get("action") or labels[entry["kind"]], position, offset, **style)
    axes.plot(0, 0, "k*", markersize=12, label="home")
    axes.set(aspect="equal", xlabel="east (m)", ylabel="north (m)")
    figure.legend(loc="outside upper center", ncols=5, frameon=False)
    figure.savefig(path, dpi=100)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the freighter's executable")
    parser.add_argument("output_directory", type=Path, help="a new directory for the records and track.png")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir()
    server, listener = PhysicsServer(lambda _, seed: Twin(seed)), socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    listener.bind(("127.0.0.1", 0))
    threading.Thread(target=serve_physics, args=(server, listener), daemon=True).start()
    frames = run_hosts(arguments.program, arguments.output_directory, listener.getsockname()[1])
    plot_track(frames, arguments.output_directory / "track.png")
    check_flight(frames, server.fleet[0].effects)


if __name__ == "__main__":
    main()
