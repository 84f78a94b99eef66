#!/usr/bin/env python3
"""Starts node 1 on its snapshot from a cluster of one node. Its links to nodes 2 and 3 work after CUT_SECONDS."""

from grown_cluster import GrownCluster, check_restored_snapshot

check_restored_snapshot(GrownCluster())
