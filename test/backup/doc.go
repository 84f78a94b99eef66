// Package backup tests backups to object storage, continuous backups and standby clusters, against a real S3 server.
package backup
