# A log-structured engine instead of Pebble

The prototype, its method and all runs are in [experiments/log-engine](../experiments/log-engine/README.md).
