// Package witness detects disks that have lost acknowledged writes.
package witness
