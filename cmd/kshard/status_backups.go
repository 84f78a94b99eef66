package main

import (
	"fmt"
	"io"

	"github.com/rovana-cloud/kshard/internal/base/admin"
)

func printBackups(output io.Writer, status admin.Status) {
	for _, backup := range status.ContinuousBackups {
		progress := selectText(backup.RestorableRevision == 0, "no base yet", fmt.Sprint("restorable through revision ", backup.RestorableRevision))
		fmt.Fprintf(output, "continuous backup %s to %q: %s, lag %.1f s\n", backup.ID, backup.Location, progress, backup.LagSeconds)
	}
	if standby := status.Standby; standby != nil {
		fmt.Fprintf(output, "standby: at revision %d, lag %.1f s\n", standby.Revision, standby.LagSeconds)
	}
}
