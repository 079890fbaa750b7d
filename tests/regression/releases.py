"""The released binaries that some cases upgrade from. Run as a script, it builds those that are missing."""

import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
# For each need: the variable that names its binary, and its commit.
RELEASES = {
    "format-1": ("MARROWGATE_FORMAT_1", "7e425a6"),
    "format-2": ("MARROWGATE_FORMAT_2", "96606b1"),
    "format-3": ("MARROWGATE_FORMAT_3", "9a1b8d2"),
    "format-4": ("MARROWGATE_FORMAT_4", "e834ca3f"),
    "format-5": ("MARROWGATE_FORMAT_5", "3d28b970"),
    "format-6": ("MARROWGATE_FORMAT_6", "f5328084"),
}
QUICK_BUILD = {"CARGO_PROFILE_RELEASE_LTO": "off", "CARGO_PROFILE_RELEASE_CODEGEN_UNITS": "16"}


def build(commit: str, binary: Path) -> None:
    print(f"Building commit {commit}, once", flush=True)
    binary.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=binary.parent) as source:
        archive = subprocess.check_output(["git", "-C", ROOT, "archive", commit])
        subprocess.run(["tar", "-xC", source], input=archive, check=True)
        command = ["cargo", "build", "--release", "--locked", "-p", "marrowgate", "--target-dir", "target"]
        subprocess.run(command, cwd=source, env=os.environ | QUICK_BUILD, check=True)
        os.replace(Path(source) / "target/release/marrowgate", binary)


def provide(need: str) -> str:
    """Sets the release's variable, building it from git history if it must. Returns why it cannot, or ""."""
    variable, commit = RELEASES[need]
    binary = Path(os.environ.get(variable, TARGET / f"regression/marrowgate-{commit}")).resolve()
    if not binary.exists():
        if subprocess.run(["git", "-C", ROOT, "cat-file", "-e", commit], capture_output=True).returncode:
            return f"git history lacks commit {commit}, and {variable} names no binary"
        build(commit, binary)
    os.environ[variable] = str(binary)
    return ""


if __name__ == "__main__":
    with ThreadPoolExecutor() as pool:
        for lack in filter(None, pool.map(provide, RELEASES)):
            print(f"{lack}, so the cases that need it will be skipped", file=sys.stderr)
