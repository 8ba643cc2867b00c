"""What can happen to a node's folder."""

import contextlib
import errno
import os
import shutil
import subprocess


def _files(folder):
    return sorted(path for path in folder.iterdir() if path.stat().st_size)


def wipe(folder):
    shutil.rmtree(folder)


def copy(folder):
    """The folder's files, read one by one while the node may be writing them."""
    image = {}
    for path in folder.iterdir():
        with contextlib.suppress(FileNotFoundError):
            image[path.name] = path.read_bytes()
    return image


def restore_as_copy(folder, image):
    wipe(folder)
    folder.mkdir()
    for name, content in image.items():
        (folder / name).write_bytes(content)


def restore_in_place(folder, image):
    """Keeps the inodes, as the rollback of a whole disk would."""
    for path in folder.iterdir():
        if path.name not in image:
            path.unlink()
    for name, content in image.items():
        (folder / name).write_bytes(content)


def flip_bits(folder, random):
    for path in _files(folder):
        content = bytearray(path.read_bytes())
        for _ in range(random.choice([1, 3, 40])):
            content[random.randrange(len(content))] ^= 1 << random.randrange(8)
        path.write_bytes(content)


def zero_pages(folder, random):
    for path in _files(folder):
        size = path.stat().st_size
        start = random.randrange(size) // 4096 * 4096
        with open(path, "r+b") as file:
            file.seek(start)
            file.write(bytes(min(size - start, 4096 * random.choice([1, 16]))))


def cut_files(folder, random):
    for path in _files(folder):
        if random.random() < 0.5:
            os.truncate(path, random.randrange(path.stat().st_size))


def lose_files(folder, random):
    for path in _files(folder):
        if random.random() < 0.4:
            path.unlink()


def garble_all(folder, random):
    for path in _files(folder):
        path.write_bytes(random.randbytes(path.stat().st_size))


def rot(folder, random, kind):
    """Flips one bit of each file of this kind, in place, so that the node may be running."""
    for path in (path for path in sorted(folder.glob(f"{kind}-*")) if path.stat().st_size):
        with open(path, "r+b") as file:
            place = file.seek(random.randrange(path.stat().st_size))
            byte = file.read(1)[0]
            file.seek(place)
            file.write(bytes([byte ^ 1 << random.randrange(8)]))


def mount_small_disk(folder, megabytes):
    folder.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", folder], check=True)


def fill(folder):
    """Takes the last byte of a small disk. Returns the file that holds it."""
    ballast = folder / "ballast"
    try:
        with open(ballast, "ab", buffering=0) as file:
            for _ in range(1024):
                file.write(bytes(1 << 20))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    return ballast
