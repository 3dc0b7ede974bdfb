"""The flight records of the last release replay with this build."""

import subprocess
from pathlib import Path

import pytest

from launcher import get_release


@pytest.mark.parametrize("seed", [2, 3])
def test_record_of_b92710e_replays_bit_for_bit(binary: Path, tmp_path: Path, seed: int) -> None:
    subprocess.run([get_release("b92710e"), "sim", f"--seeds={seed}", f"--output-directory={tmp_path}"], check=True)
    assert "bit for bit" in subprocess.check_output([binary, "replay", tmp_path], text=True)
