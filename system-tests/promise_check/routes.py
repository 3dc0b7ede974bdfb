"""The routes for probe_aircraft.rs, whose elevator shows the checksum of the rows that its law got."""

import functools
import random

from promise_check.flight import Json

CHECKSUM_MODULUS = 9973
ROW_COUNTS = (0, 1, 2, 3, 5, 8, 40, 200)


def create_route(generator: random.Random) -> list[Json]:
    return [
        {"latitude": index / 8, "longitude": -index / 4, "altitude": generator.randrange(1, 10_000)}
        for index in range(generator.choice(ROW_COUNTS))
    ]


def compute_checksum(route: list[Json]) -> int:
    return functools.reduce(lambda total, row: (31 * total + int(row["altitude"])) % CHECKSUM_MODULUS, route, 0)
