"""A MAVLink client that uploads routes as missions, and the promises about its acknowledgements."""

import itertools
import random
import threading
from collections.abc import Iterator

from mavlink.client import Client as MavlinkClient
from pymavlink.dialects.v20 import common as mavlink

from launcher import Fleet, Machine
from promise_check.client import Client, Exchange
from promise_check.clock import read_host_time_ns
from promise_check.commands import Command, Observation
from promise_check.flight import SECOND_NS, Flight, Json, Violation
from promise_check.observers import Views
from promise_check.routes import compute_checksum, create_route
from promise_check.views import list_own

INTERVAL_S = 1.0
ITEM_TIMEOUT_S = 0.5
ACKNOWLEDGEMENT_TIMEOUT_S = 3.0
TTL_NS = 10 * SECOND_NS


def upload_mission(link: MavlinkClient, machine: Machine, route: list[Json]) -> int | None:
    """Returns the type of the `MISSION_ACK`, if one arrives."""
    target, protocol = (link.aircraft + 1, 1), link.protocol
    link.send_datagram(machine, link.encode_message(protocol.mission_count_encode(*target, len(route))))
    timeout_s = ITEM_TIMEOUT_S if route else ACKNOWLEDGEMENT_TIMEOUT_S
    own_ids = protocol.srcSystem, protocol.srcComponent
    while True:
        messages = link.iter_messages(("MISSION_REQUEST_INT", "MISSION_ACK"), timeout_s)
        message = next((each for each in messages if (each.target_system, each.target_component) == own_ids), None)
        if message is None or message.get_type() == "MISSION_ACK":
            return None if message is None else int(message.type)
        row = route[message.seq]
        position = round(row["latitude"] * 1e7), round(row["longitude"] * 1e7), row["altitude"]
        command = mavlink.MAV_FRAME_GLOBAL, mavlink.MAV_CMD_NAV_WAYPOINT, 0, 1, 0, 0, 0, 0
        item = protocol.mission_item_int_encode(*target, message.seq, *command, *position)
        link.send_datagram(machine, link.encode_message(item))
        timeout_s = ITEM_TIMEOUT_S if message.seq + 1 < len(route) else ACKNOWLEDGEMENT_TIMEOUT_S


def upload_missions(fleet: Fleet, client: Client, views: Views, seed: str, stop_event: threading.Event) -> None:
    """Each upload has its own system and component IDs, by which the history names its operator."""
    generator = random.Random(f"{seed} missions")
    links: dict[int, MavlinkClient] = {}
    for system_id, component_id in itertools.product(range(100, 255), range(1, 255)):
        if stop_event.wait(INTERVAL_S):
            return
        aircraft, route = generator.choice(sorted(client.active_aircraft)), create_route(generator)
        link = links.setdefault(aircraft, MavlinkClient(aircraft=aircraft, is_signed=True))
        link.protocol.srcSystem, link.protocol.srcComponent = system_id, component_id
        address = generator.choice(fleet.topology.replica_groups[client.gateway_indexes.get(aircraft, 0)])
        upload = {
            "aircraft": aircraft,
            "operator": f"mavlink:{system_id}/{component_id}@",
            "start_ns": read_host_time_ns(),
        }
        upload["result"] = upload_mission(link, fleet.machines_by_address[address], route)
        views.uploads.append(upload | {"checksum": compute_checksum(route), "end_ns": read_host_time_ns()})


def pair_uploads(flight: Flight, views: Views) -> Iterator[tuple[Json, list[Json]]]:
    """Yields each upload with its rows of the history."""
    rows = [row for row in list_own(flight, views.final_states[0]["commands"]) if row["action"] == "set-route"]
    for upload in list_own(flight, views.uploads):
        yield upload, [row for row in rows if (row["operator"] or "").startswith(upload["operator"])]


def check_uploads(flight: Flight, views: Views) -> Iterator[Violation]:
    for upload, rows in pair_uploads(flight, views):
        is_executed = any(row["state"] == "executed" for row in rows)
        is_accepted = upload["result"] == mavlink.MAV_MISSION_ACCEPTED
        if len(rows) > 1 or (upload["result"] is not None and is_accepted != is_executed):
            yield flight.report_violation("mavlink.mission", f"{upload} has the commands {rows}")


def read_upload_commands(flight: Flight, views: Views) -> Iterator[Command]:
    for upload, rows in pair_uploads(flight, views):
        known_ns = views.final_states[0]["start_ns"] if upload["result"] is None else upload["end_ns"]
        for row in rows:
            times_ns, position = (upload["start_ns"], known_ns, upload["end_ns"]), row["position"]
            command = Command(row["id"], row["action"], TTL_NS, *times_ns, position, upload["checksum"], position)
            command.observations.append(Observation(known_ns, row["state"]))
            yield command


def mark_replaced_routes(flight: Flight, history: list[Exchange], commands: list[Command], views: Views) -> None:
    """Sets `is_replaced` of each dated route that was refused for an upload accepted after its issue and before it."""
    rows = [row for _, rows in pair_uploads(flight, views) for row in rows] if views.final_states else []
    issue_times_ms = {e.command_id: e.body["issued_at_ms"] for e in history if e.body and "issued_at_ms" in e.body}
    replaced_ids = {
        refusal.command_id
        for refusal in filter(Exchange.is_refused_as_replaced, history)
        if refusal.reply["action"] == "set-route" and refusal.command_id in issue_times_ms
        for row in rows
        if row["position"] < refusal.reply["position"]
        and any(stage["time_unix_us"] > 1000 * issue_times_ms[refusal.command_id] for stage in row["stages"][:1])
    }
    for command in commands:
        command.is_replaced |= command.id in replaced_ids
