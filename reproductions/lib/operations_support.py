"""Runs the manual's procedure for a change of the fleet."""

import http.client
import json
import os
import subprocess
from typing import Any

from deployment import require_setup

from fleet import HTTP_PORT

# The commands of docs/deployment.md, with an `ssh` function that works on each host's local directory.
MOVE_COMMANDS = r"""
ssh() { local host=$1; shift; bash -ec "$(sed "s|/var/lib/gerrow|$PWD/$host|g; s|gerrow:|$UID|" <<<"$*")"; }
( set -e -o pipefail; mkdir old
  for host in $OLD_HOSTS; do
    mkdir old/$host
    ssh $host 'cd /var/lib/gerrow && tar -c data $(find . -maxdepth 1 -name tokens.json)' | tar -C old/$host -x
  done
  "$GERROW_BINARY" move-data fleet.toml old --output-directory new
  for host in $(ls new); do
    tar -C new/$host -c . | ssh $host 'mkdir -p /var/lib/gerrow && cd /var/lib/gerrow && rm -rf incoming &&
      mkdir incoming && tar -C incoming -x && chown -R gerrow: . && sync -f .'
  done
  for host in $(ls new); do
    ssh $host 'cd /var/lib/gerrow && mv --backup=numbered incoming/* . && rmdir incoming && sync -f .'
  done
  rm -r old new )
"""


def move_data(fleet: Any, old_hosts: list[str]) -> None:
    environment = os.environ | {"OLD_HOSTS": " ".join(old_hosts), "GERROW_BINARY": fleet.binary}
    result = subprocess.run(
        ["bash", "-c", MOVE_COMMANDS], cwd=fleet.root, env=environment, capture_output=True, text=True
    )
    require_setup(result.returncode == 0, f"the move exited with {result.returncode}: {result.stderr[-600:]}")


def change_fleet(fleet: Any, *layout: Any, is_move_forced: bool = False, **settings: Any) -> bool:
    """Writes the fleet file, runs keygen, and moves the data if keygen requires it. Returns whether data was moved."""
    old_hosts = fleet.hosts
    fleet.write_fleet_file(*layout, **settings)
    fleet.key_generation_count += 1
    result = fleet.run_gerrow(
        "keygen",
        "fleet.toml",
        "--output-directory",
        f"keys-{fleet.key_generation_count}",
        "--secret-file",
        fleet.secret_file,
    )
    require_setup(result.returncode == 0, f"keygen exited with {result.returncode}: {result.stderr}")
    needs_move = is_move_forced or "move-data" in result.stdout + result.stderr
    if needs_move:
        move_data(fleet, old_hosts)
    return needs_move


def send_with_token(
    host: str, token: str, method: str = "GET", path: str = "/v1/operator", body: Any = None
) -> tuple[int, Any]:
    connection = http.client.HTTPConnection(host, HTTP_PORT, timeout=15)
    try:
        connection.request(method, path, json.dumps(body) if body else None, {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    except (OSError, http.client.HTTPException) as error:
        return 0, {"error": repr(error)}
    finally:
        connection.close()


def list_effect_levels(physics: Any, aircraft: int = 0) -> list[tuple[int, bool]]:
    """Returns the sequence of distinct (release_count, is_fuel_cut) values that the physics received."""
    levels = [
        (request["release_count"], request["is_fuel_cut"]) for request in list(physics.requests.get(aircraft, []))
    ]
    return [level for index, level in enumerate(levels) if index == 0 or level != levels[index - 1]]
