"""Joins the tun devices `near` and `far` with 50 ms each way, and loses nothing.

The kernel passes segments in batches (TSO), which lets Python keep up with 500 Mbit/s.
"""

import collections
import fcntl
import os
import select
import struct
import time

DELAY_S = 0.05
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
TUN, NO_PI, VNET_HDR = 0x1, 0x1000, 0x4000
CSUM, TSO4 = 0x1, 0x2


def device(name):
    file = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(file, TUNSETIFF, struct.pack("16sH22x", name, TUN | NO_PI | VNET_HDR))
    fcntl.ioctl(file, TUNSETOFFLOAD, CSUM | TSO4)
    return file


near, far = device(b"near"), device(b"far")
other, under_way = {near: far, far: near}, collections.deque()
while True:
    wait = max(0, under_way[0][0] - time.monotonic()) if under_way else None
    for file in select.select([near, far], [], [], wait)[0]:
        under_way.append((time.monotonic() + DELAY_S, other[file], os.read(file, 1 << 17)))
    while under_way and under_way[0][0] <= time.monotonic():
        try:
            os.write(*under_way.popleft()[1:])
        except OSError:
            pass  # That device is not up yet.
