"""The server's duties in physics protocol 2 (docs/reference/physics-protocol.md)."""

import pytest

from level_flight import LevelFlightServer
from physics_server import MAX_OUTCOME_COUNT

NOW_S = 100.0


class Client:
    def __init__(self, effects=()):
        self.actions = []
        self.physics = LevelFlightServer(lambda _, action: self.actions.append(action))
        self.physics.server.read_clock_s = lambda: NOW_S
        self.memory_id = "0" * 16
        self.memory_id = self.send_request()["memory_id"]
        self.send_request(seed={"initial": {}, "effects": effects})

    def send_request(self, **fields):
        request = {"version": 2, "aircraft": 0, "session": 1, "request_number": 1, "memory_id": self.memory_id}
        return self.physics.answer_request(request | fields)

    def send_command(self, sequence, operation, **fields):
        command = {"device": "actuator:cargo", "sequence": sequence, "operation": operation, "deadline_s": NOW_S + 0.07}
        execution = {"command_id": "a", "effect": "release-cargo", "arguments": {}, "digest": "01"}
        return self.send_request(command=command | execution | {"bound_frame": 10, "last_frame": 15} | fields).get(
            "command"
        )


def test_p2_p3_command_executes_once_in_order_and_before_its_deadline():
    client = Client()
    assert client.send_command(5, "execute", deadline_s=NOW_S)["status"] == "executable"
    applied = client.send_command(5, "execute")
    assert (applied["status"], applied["bound_frame"], applied["executed_frame"]) == ("applied", 10, 12)
    assert [client.send_command(5, operation, bound_frame=11) for operation in ("execute", "invalidate")] == [
        applied
    ] * 2
    assert client.send_command(4, "execute")["status"] == "invalidated"
    assert client.actions == ["release-cargo"]


def test_p2_invalidation_is_final_and_spares_earlier_commands():
    client = Client()
    client.send_command(2, "invalidate")
    assert client.send_command(1, "execute")["status"] == "applied"
    for sequence in range(3, 3 * MAX_OUTCOME_COUNT):
        client.send_command(sequence, "invalidate")
    assert {client.send_command(number, "execute")["status"] for number in range(2, 3 * MAX_OUTCOME_COUNT)} == {
        "invalidated"
    }


def test_p2_evicted_command_is_neither_denied_nor_repeated():
    client = Client()
    for sequence in range(1, MAX_OUTCOME_COUNT + 2):
        client.send_command(sequence, "execute")
    assert [client.send_command(sequence, "execute")["status"] for sequence in (1, 2)] == ["evicted", "applied"]
    assert len(client.actions) == client.send_request()["model"]["effects"][0]["count"] == MAX_OUTCOME_COUNT + 1


def test_p2_failed_effect_is_neither_tried_again_nor_counted():
    client = Client()
    client.physics.models[0].apply_effect = lambda effect: client.actions.append(effect.name)
    assert [client.send_command(1, "execute")["status"] for _ in range(2)] == ["failed"] * 2
    assert (client.actions, client.send_request()["model"]["effects"]) == (["release-cargo"], [])


def test_p2_only_a_blank_model_takes_a_seed_and_only_a_request_for_its_memory():
    cut = {"name": "cut-fuel-valve", "arguments": {}, "count": 1, "last_sequence": 7}
    client, seed = Client([cut]), {"initial": {}, "effects": []}
    assert client.send_request(seed=seed)["model"]["effects"] == [cut] and client.physics.models[0].is_fuel_cut
    client.physics.discard_models()
    reply = client.send_request(seed=seed)
    assert "model" not in reply
    assert "model" in client.send_request(seed=seed, memory_id=reply["memory_id"])
    assert (client.send_command(9, "execute"), client.actions) == (None, [])
    assert "model" not in client.send_request(session=2, memory_id=reply["memory_id"])


@pytest.mark.parametrize(
    ("sequence", "fields", "expected"),
    [
        (6, {}, (6, True)),
        (4, {}, (5, False)),
        (6, {"is_proof": False}, (6, False)),
        (6, {"deadline_s": NOW_S}, (5, False)),
    ],
)
def test_p2_mark_only_rises_and_is_proven_only_in_time(sequence, fields, expected):
    client = Client()
    client.send_command(5, "execute")
    result = client.send_command(
        0, "raise_mark", **{"mark": {"sequence": sequence, "digest": "02"}, "is_proof": True} | fields
    )
    assert (result["mark"]["sequence"], result["is_mark_proven"]) == expected


def test_p4_late_repeated_and_reordered_steps_change_nothing():
    client = Client()
    for step, deadline_s, throttle in [(2, NOW_S + 1, 1), (2, NOW_S + 1, 0), (1, NOW_S + 1, 0), (3, NOW_S, 0)]:
        reply = client.send_request(
            advance={"step": step, "controls": {"throttle": throttle}, "deadline_s": deadline_s}
        )
        assert (reply["model"]["step"], client.physics.models[0].controls) == (2, {"throttle": 1})


def test_request_of_another_version_gets_only_the_server_s():
    assert Client().physics.server.answer_request({"version": 1}) == {"version": 2, "control_ranges": None}
