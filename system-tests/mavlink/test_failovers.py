"""Physical effects against acknowledgements, while leaders are killed and paused."""

import random
import time

from launcher import CreateFleet, RecordingPhysics, Topology, repeat_in_background

from .client import ACCEPTED, RELEASE, Client

RELEASE_COUNT = 25


def test_each_ticket_releases_once_while_leaders_fail(physics: RecordingPhysics, start_fleet: CreateFleet) -> None:
    fleet = start_fleet(
        Topology(onboard_count=1, ground_count=3, replica_count=3, has_mavlink=True, has_external_physics=True)
    )
    client, generator, frames, tickets = Client(), random.Random(402), [], set()

    def interrupt_leader(index: int) -> None:
        process = fleet.get_leader().get_process("gateway")
        with process.pause():
            process.kill() if index % 2 else time.sleep(1)
        fleet.wait_until_healthy()

    def transmit_release(ticket: int, confirmation: int) -> int | None:
        """Each replica may get the new frame, and gets a delayed copy of an earlier one."""
        frames.append(client.encode_command(RELEASE, ticket=ticket, confirmation=confirmation))
        for machine in fleet.replicas:
            client.send_datagram(machine, frames[-1] * generator.randrange(2) + generator.choice(frames))
        acknowledgements = client.iter_messages("COMMAND_ACK", 0.3)
        return next((message.result for message in acknowledgements if message.result_param2 == ticket), None)

    with repeat_in_background(interrupt_leader, 0.7):
        for _ in range(RELEASE_COUNT):
            ticket = client.fetch_ticket(generator.choice(fleet.replicas), RELEASE)
            tickets.add(ticket)
            results = (transmit_release(ticket, confirmation) for confirmation in range(60))
            assert next((result for result in results if result is not None), None) == ACCEPTED
            assert len(physics.list_actions()) == len(tickets)
    assert len(physics.list_actions()) > RELEASE_COUNT // 2
    assert fleet.check_records().returncode == 0
