"""Reading a command ID while its first POST commits makes the gateway report its intact journal as damaged, and exit.

Steps: Inject no fault. For up to 60 s, post commands while three clients poll GET /v1/commands/ID for the next ID.
Got: The gateway logs that the journal is damaged, and exits. JournalReader::find_command queries two indexes in
separate read transactions, and treats a commit between them as corruption. Expected: No such log message.
"""

import contextlib
import multiprocessing
import time

from deployment import open_connection, require_executed, send_on_connection

from fleet import Fleet, run_main


def poll_command(gateway: str, command_index) -> None:
    connection = open_connection(gateway, timeout_s=5)
    while True:
        send_on_connection(connection, "GET", f"/v1/commands/id-{command_index.value}")


def reproduce_fault(binary: str) -> str | None:
    with Fleet(binary, aircraft_count=4, airframe=None) as fleet, contextlib.ExitStack() as exit_stack:
        fleet.start_all()
        require_executed(fleet.submit("first", "set-heading", value=90))
        command_index = multiprocessing.RawValue("i", 0)
        for _ in range(3):
            reader = multiprocessing.Process(target=poll_command, args=(fleet.ip, command_index), daemon=True)
            reader.start()
            exit_stack.callback(reader.kill)
        connection, log_path, start_s = (
            open_connection(fleet.ip, timeout_s=5),
            fleet.root / "host-0.log",
            time.monotonic(),
        )
        while time.monotonic() - start_s < 60:
            command_index.value += 1
            time.sleep(0.005)
            send_on_connection(
                connection,
                "POST",
                f"/v1/aircraft/{command_index.value % 4}/commands",
                {"id": f"id-{command_index.value}", "action": "set-heading", "value": 90},
            )
            if log_lines := [line for line in log_path.read_text().splitlines() if "damaged" in line]:
                return (
                    f"after {command_index.value} commands ({time.monotonic() - start_s:.1f} s) the gateway logged: "
                    f"{log_lines[0]}"
                )
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)
