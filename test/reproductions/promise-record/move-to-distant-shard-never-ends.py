#!/usr/bin/env python3
"""Moves a key to a shard whose replicas are ROUND_TRIP_MS apart, and near all other nodes. CONTROL=1 sets 300 ms."""

import itertools

from distant_move import check_move
from routed_cluster import IS_CONTROL

check_move(300 if IS_CONTROL else 700, lambda nodes, source, destination: itertools.combinations(destination, 2))
