// Package flowcontrol holds the primitives from which every limit of a node is built.
//
//   - Budget divides memory among holders that may keep it, so that none can take all of it.
//   - FairQueue orders waiting work by cost, so that no flow delays another by more than its share.
//   - RequestQueue orders the point requests that wait for a window, and refuses the excess of an overload.
//   - TokenBucket paces work at a rate.
//   - AdaptiveLimit sizes background work by the latency that it causes, and suspends it to measure that.
//   - DelayLimit sizes work that clients wait for by the standing queue that it causes.
//
// None reads a clock or starts a goroutine, so all run in the simulation. Only Budget is safe for
// concurrent use.
package flowcontrol
