"""A `fleet.toml.id` that was saved with a byte-order mark is replaced at a change of the secret, and the hosts
refuse their data.

Steps: fly once, put a UTF-8 byte-order mark before `fleet.toml.id`, run `gerrow keygen` for a new secret, and start.
`--control` saves the file with CRLF only. A `keygen` that exits with an error passes too.

Promise: OPS-4, the fleet ID survives a new secret.

This is fixed: see journal/bug-051-byte-order-mark-loses-fleet-id.md.
"""

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until


def test_fleet_id(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        [host] = list_addresses(1, 1)
        fleet.write_fleet_file(1, [host], [[host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        fleet.terminate_hosts()
        id_path = fleet.root / "fleet.toml.id"
        id_path.write_bytes((b"" if IS_CONTROL else b"\xef\xbb\xbf") + id_path.read_bytes().replace(b"\n", b"\r\n"))
        fleet.key_generation_count += 1
        if fleet.run_gerrow(
            "keygen", "fleet.toml", "--output-directory", f"keys-{fleet.key_generation_count}"
        ).returncode:
            return None
        fleet.start_hosts()
        if wait_until(lambda: fleet.supervisors[host].poll() is not None, 3):
            print(fleet.read_log(host).splitlines()[-1])
            return (
                f"gerrow keygen exited with 0, and the host then exited with {fleet.supervisors[host].returncode} on "
                "its own data"
            )
        return None


run_isolated(test_fleet_id)
