#!/bin/bash
# Runs link_check over a link that the kernel shapes, with Linux's default TCP, and then over the
# emulated one, with slow start.
# It needs root, iproute2, vde-switch and vde-wirefilter, and stays inside namespaces of its own.
#
#     link_check.sh target/release/examples/link_check ROUND_TRIP_MS MBIT_S
set -eu
[ "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --pid --fork --mount-proc bash "$0" "$@"
check=$1 round_trip=$2 rate=$3 dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT

ip link set lo up
for tap in near far; do ip tuntap add dev $tap mode tap; done
vde_switch --daemon --hub --tap near --sock "$dir/hub" </dev/null >/dev/null 2>&1
sleep 120 | wirefilter -v "$dir/hub:tap://far" -d $((round_trip / 2)) >/dev/null 2>&1 &
unshare --net sleep 120 &
other=$!
sleep 1
ip link set far netns $other

# The queue holds one round trip, the usual rule for a router's buffer.
shape() {
    echo "ip address add $2/24 dev $1; ip link set $1 txqueuelen 10000 up"
    echo "ip route replace 10.99.0.0/24 dev $1 congctl cubic; sysctl -qw net.ipv4.tcp_slow_start_after_idle=1"
    echo "tc qdisc add dev $1 root tbf rate ${rate}mbit burst $((rate * 500)) latency ${round_trip}ms"
}
shape near 10.99.0.1 | sh -e
shape far 10.99.0.2 | nsenter --net --target $other sh -e

echo "real, in milliseconds:"
nsenter --net --target $other "$check" serve 10.99.0.2:7000 &
server=$!
sleep 1
"$check" measure 10.99.0.2:7000
kill $server

echo "emulated:"
"$check" serve 127.0.0.1:7000 "$round_trip" "$rate" &
sleep 1
"$check" measure 127.0.0.1:7000 "$round_trip" "$rate"
