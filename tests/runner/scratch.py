"""A job's temporary folder, which is kept if the job fails. As a program, it prints where those go."""

import os
import re
import shutil
import tempfile
from pathlib import Path

#: Where only the output of a run is saved, it has so many of the nodes' last warnings.
WARNINGS_SHOWN = 20
NODES_WARNING = re.compile(r"^\d{4}-\S+ +(?:WARN|ERROR) .{0,240}", re.MULTILINE)
MEMORY = Path("/dev/shm")
#: Far more than the jobs that run at once have there.
ROOM_BYTES = 16 << 30


def quiet_folder() -> Path:
    """A disk that others share can stall any sync, and nodes then rightly send their clients away."""
    if MEMORY.is_dir():
        room = os.statvfs(MEMORY)
        if room.f_bavail * room.f_frsize >= ROOM_BYTES and not room.f_flag & os.ST_NOEXEC:
            return MEMORY
    return Path(tempfile.gettempdir())


class Scratch:
    def __init__(self, needs_a_disk: bool) -> None:
        # The name is short, since the paths of Unix sockets begin with it.
        self.folder = Path(tempfile.mkdtemp(prefix="job-", dir=None if needs_a_disk else quiet_folder()))

    def delete(self) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)

    def keep(self) -> str:
        """Gives what to add to the job's output."""
        if not any(self.folder.iterdir()):
            self.delete()
            return ""
        warnings = sorted(
            f"{warning}  ({log.parent.name}/{log.stem})\n"
            for log in self.folder.rglob("node-*.log")
            for warning in NODES_WARNING.findall(log.read_text(errors="replace"))
        )
        return f"\n{''.join(warnings[-WARNINGS_SHOWN:])}Its logs and other files are kept in {self.folder}\n"


if __name__ == "__main__":
    print(quiet_folder())
