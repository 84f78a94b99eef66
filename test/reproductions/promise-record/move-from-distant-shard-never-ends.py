#!/usr/bin/env python3
"""Moves a key from a shard whose replicas are all ROUND_TRIP_MS away. CONTROL=1 sets 300 ms."""

import itertools

from distant_move import check_move
from routed_cluster import IS_CONTROL

check_move(300 if IS_CONTROL else 1100, lambda nodes, source, destination: itertools.product(source, nodes - source))
