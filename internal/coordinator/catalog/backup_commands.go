package catalog

// RecordBackup sets State.LastBackupUnixTime. It may lower it, so that one backup from a machine
// whose clock is ahead does not hide the age of later ones.
type RecordBackup struct {
	_        struct{} `since:"3"`
	UnixTime int64
}

func (c RecordBackup) apply(t *transaction) error {
	t.LastBackupUnixTime = c.UnixTime
	return nil
}
