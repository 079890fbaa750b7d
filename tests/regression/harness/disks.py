"""Disks that are small, or whose power can be cut: those are shut down with no flush and mounted again."""

import atexit
import fcntl
import os
import re
import shutil
import struct
import subprocess
import time
from pathlib import Path

from harness.case import WORK, broken, sh, until
from harness.faults import require_namespaces
from harness.net import Net

SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def move_to_small_disk(folder: Path, limits: str) -> None:
    """Puts the folder's files on a tmpfs with those options, under the same name."""
    require_namespaces()
    folder.rename(first := folder.with_suffix(".first"))
    folder.mkdir()
    sh("mount", "-t", "tmpfs", "-o", limits, "small", folder)
    atexit.register(sh, "umount", "--lazy", folder)
    shutil.copytree(first, folder, dirs_exist_ok=True)
    shutil.rmtree(first)


class Disk:
    def __init__(self, name: str, megabytes: int = 600) -> None:
        require_namespaces()
        self.image, self.path = WORK / f"{name}.img", WORK / name
        self.path.mkdir()
        sh("truncate", "-s", f"{megabytes}M", self.image)
        sh("mkfs.ext4", "-q", self.image)
        sh("mount", "-o", "loop", self.image, self.path)
        atexit.register(sh, "umount", "--lazy", self.path)

    def sync(self) -> None:
        sh("sync", "-f", self.path)

    def commit(self) -> None:
        """Another program syncs a file of its own, which commits the journal."""
        with open(self.path / "other", "ab") as other:
            other.write(b".")
            other.flush()
            os.fsync(other.fileno())

    def cut(self) -> None:
        """Loses all that is not on the disk. Its programs must have been killed."""
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(folder)
        for _ in range(100):
            if subprocess.run(["umount", self.path], capture_output=True).returncode == 0:
                break
            time.sleep(0.05)
        else:
            broken("cannot unmount")
        sh("mount", "-o", "loop", self.image, self.path)

    def snapshot(self) -> None:
        """Keeps a copy of the whole device, which nothing may have open."""
        self.copy_image(self.image, self.image.with_suffix(".snapshot"))

    def roll_back(self) -> None:
        """Puts that copy back, with every inode and time as it was."""
        self.copy_image(self.image.with_suffix(".snapshot"), self.image)

    def copy_image(self, source: Path, target: Path) -> None:
        sh("umount", self.path)
        sh("cp", "--sparse=always", source, target)
        sh("mount", "-o", "loop", self.image, self.path)

    def prove(self) -> None:
        with open(self.path / "proof", "wb") as file:
            file.write(b"synced")
            file.flush()
            os.fsync(file.fileno())
            file.write(b" and not")
        self.cut()
        assert (self.path / "proof").read_bytes() == b"synced", (
            "the cut must keep what is synced and lose the rest"
        )


def snapshot(net: Net, i: int) -> dict[Path, bytes]:
    return {it: it.read_bytes() for it in net.files(i, "*") if it.is_file()}


def roll_back(net: Net, i: int, files: dict[Path, bytes]) -> None:
    """Writes a snapshot's bytes into the same files, as rolling back a volume does."""
    for file in snapshot(net, i).keys() - files.keys():
        file.unlink()
    for file, content in files.items():
        file.write_bytes(content)


class MachineSnapshot:
    """All that some producers' machines hold at one moment. No node notices that it is put back."""

    def __init__(self, net: Net, *nodes: int) -> None:
        self.net, self.marks = net, WORK / "marks-then"
        net.kill(*nodes)
        shutil.copytree(Path(os.environ["XDG_STATE_HOME"], "marrowgate-marks"), self.marks)
        self.data = {i: snapshot(net, i) for i in nodes}
        self.beside = {it: it.read_bytes() for i in nodes for it in net.home(i).iterdir() if it.is_file()}
        for i in nodes:
            net.start(i)
        assert until(lambda: all(net.metrics(i).get("voting") for i in nodes), 60)

    def roll_back(self) -> None:
        for i, files in self.data.items():
            roll_back(self.net, i, files)
            (self.net.home(i) / "committee").unlink(missing_ok=True)
            self.net.marks[i] = self.marks
        for file, content in self.beside.items():
            file.write_bytes(content)


def room_asked_for(net: Net, i: int) -> int:
    """The bytes that node i has last said that its upgrade lacks, or 0."""
    asked = re.findall(r"the upgrade needs (\d+) MiB more", net.whole_log(i))
    return int(asked[-1]) << 20 if asked else 0


def grow(small_disk: Path, more_bytes: int) -> None:
    sh("mount", "-o", f"remount,size={shutil.disk_usage(small_disk).total + more_bytes}", small_disk)
