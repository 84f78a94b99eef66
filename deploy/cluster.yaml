# A cluster on six machines in three zones, with two coordinators in each. docs/configuration.md describes every field.
# Nodes 4 to 6 combine all roles. Under a high load, give each coordinator its own process: see docs/deployment.md#sizing.
version: 1
name: production
shards: 4
replicas: 3
settings:
  key_prefix: /registry
  min_retention: 30m
  balancer: true
nodes:
  - id: 1
    roles: [coordinator]
    zone: zone-a
    peer_address: 192.0.2.1:2380
    metrics_address: 127.0.0.1:2381
  - id: 2
    roles: [coordinator]
    zone: zone-b
    peer_address: 192.0.2.2:2380
    metrics_address: 127.0.0.1:2381
  - id: 3
    roles: [coordinator]
    zone: zone-c
    peer_address: 192.0.2.3:2380
    metrics_address: 127.0.0.1:2381
  - id: 4
    roles: [coordinator, storage, gateway]
    zone: zone-a
    peer_address: 192.0.2.4:2380
    client_address: 192.0.2.4:2379
    metrics_address: 127.0.0.1:2381
  - id: 5
    roles: [coordinator, storage, gateway]
    zone: zone-b
    peer_address: 192.0.2.5:2380
    client_address: 192.0.2.5:2379
    metrics_address: 127.0.0.1:2381
  - id: 6
    roles: [coordinator, storage, gateway]
    zone: zone-c
    peer_address: 192.0.2.6:2380
    client_address: 192.0.2.6:2379
    metrics_address: 127.0.0.1:2381
