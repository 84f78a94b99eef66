# N821: the balancer ignores a CPU quota of cgroup v1

**Found by** a model developer, while [reproducing the leads on background work](../background-work-under-load.md). **State:** fixed.

- **How it showed:** three storage nodes ran at their quota of 0.2 cores for 80 s beside three idle ones, and the balancer moved nothing.
- **Cause:** the node read only `cpu.max`, of cgroup v2, so its utilization was about 10%. The memory limit was already read from both versions.
- **Fix:** it also reads `cpu.cfs_quota_us`, and finds a controller that shares its hierarchy, as in `cpu,cpuacct`. In a like run with two thirds of the objects, one move then took the writes from about 3,300 to 6,000 a second.
- **Test:** `TestCoreCountFollowsAQuotaOfControlGroupsVersion1`.
