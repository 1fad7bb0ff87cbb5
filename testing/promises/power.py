"""Power cuts that lose unsynced writes, names and removals, at validators and gateways. See power.c."""

import collections
import os
import shutil
import subprocess

from net import HERE

SECTOR = 512


def plug_in(server):
    """From now on the syncs of this stopped server are tracked. All that its disk has now counts as synced."""
    library, synced = server.net.folder / "power.so", server.home / "synced"
    if not library.exists():
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, HERE / "power.c", "-ldl", "-lpthread"], check=True)
    shutil.rmtree(synced, ignore_errors=True)
    synced.mkdir(), server.data.mkdir(exist_ok=True)
    for path in [server.data, *server.data.rglob("*")]:
        inode = path.stat().st_ino
        if path.is_dir():
            (synced / f"folder-{inode}").write_text("".join(f"{kind} {number} {name}\n" for name, (kind, number) in names(path).items()))
        else:
            shutil.copy(path, synced / f"file-{inode}"), os.link(path, synced / f"pin-{inode}")
    server.env.update(LD_PRELOAD=f"{library} {server.net.folder / 'faults.so'}", DATA=str(server.data), SYNCED=str(synced))


def names(folder):
    return {entry.name: ("folder" if entry.is_dir() else "file", str(entry.inode())) for entry in os.scandir(folder)} if folder.is_dir() else {}


def tear(old, new, rng, share):
    """The file has either length. Each sector has what was synced, or with these odds what was written since."""
    length = len(new if rng.random() < share else old)
    torn = bytearray(old[:length].ljust(length, b"\0"))
    for at in range(0, min(length, len(new)), SECTOR):
        if rng.random() < share:
            sector = new[at : min(at + SECTOR, length)]
            torn[at : at + len(sector)] = sector
    return bytes(torn)


def cut(server, rng):
    """Gives a killed server the disk that it might have after a power cut."""
    synced, after, harmed = server.home / "synced", server.home / "after", collections.Counter()
    read = lambda path: path.read_bytes() if path.exists() else b""
    share = rng.choice([0, 0.5, 0.5, 0.9])

    def rebuild(folder, inode, target):
        target.mkdir()
        lines = [line.split(" ", 2) for line in read(synced / f"folder-{inode}").decode().splitlines()]
        old, new = {name: (kind, number) for kind, number, name in lines}, names(folder)
        for name in sorted({*old, *new}):
            entry = (new if rng.random() < share else old).get(name)
            if entry != new.get(name):
                harmed[f"names in {folder.name}"] += 1
            if entry and entry[0] == "folder":
                rebuild(folder / name, entry[1], target / name)
            elif entry:
                kept = read(synced / f"file-{entry[1]}")
                written = read(folder / name) if entry == new.get(name) else kept
                torn = kept if kept == written else tear(kept, written, rng, share)
                (target / name).write_bytes(torn)
                if torn != written:
                    harmed[f"bytes in {folder.name}"] += 1

    rebuild(server.data, server.data.stat().st_ino, after)
    shutil.rmtree(server.data), after.rename(server.data)
    server.net.add("power", at=server.name, harmed=harmed)
    plug_in(server)
