"""`gerrow run` deletes a user's files: one that was put in `data/` during the earlier run, and a record copied to
`violations/NAME/`.

Steps: run a scenario, and write `data/notes.txt` while it flies. Copy its `record/` to `violations/saved/record/`,
and run again in the same output directory. `--control` writes the note after the first run, and copies the record to
`saved/record/`.

Promise: REC-7, a run "deletes only the files that an earlier run wrote".

This is fixed: see journal/bug-148-run-deletes-user-files.md.
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

from deployment import require_setup
from operator_procedures import IS_CONTROL, run_isolated

from fleet import wait_until


def test_run(binary: str) -> str | None:
    with tempfile.TemporaryDirectory(prefix="gerrow-repro-") as root:
        Path(root, "scenario.toml").write_text("aircraft = 1\nduration_s = 3\n")
        output_directory, arguments = (
            Path(root, "output"),
            [binary, "run", "scenario.toml", "--output-directory", "output"],
        )
        note_path = output_directory / "data" / "notes.txt"
        with subprocess.Popen(arguments, cwd=root, stdout=subprocess.DEVNULL) as run:
            require_setup(
                wait_until((output_directory / "data" / "gateway-0").exists, 20), "the run did not start within 20 s"
            )
            if IS_CONTROL:
                run.wait()
            note_path.write_text("note")
        copy_directory = output_directory / ("saved" if IS_CONTROL else "violations/saved") / "record"
        shutil.copytree(output_directory / "record", copy_directory)
        user_paths = [note_path, *(path for path in copy_directory.rglob("*") if path.is_file())]
        require_setup(
            subprocess.run(arguments, cwd=root, capture_output=True).returncode in (0, 1), "the second run failed"
        )
        deleted_names = [str(path.relative_to(output_directory)) for path in user_paths if not path.exists()]
        return f"the second run deleted {deleted_names}" if deleted_names else None


run_isolated(test_run)
