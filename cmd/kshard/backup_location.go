package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/rovana-cloud/kshard/internal/tools/archive"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
)

// standardStream is the location of a backup on standard input or output.
const standardStream = "-"

const locationHelp = `LOCATION is a path, file:///PATH, s3://BUCKET/KEY, or - for standard input or output. An S3 URL takes
the parameters endpoint and region, and the credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.`

// keyFlag is the value of --encryption-key. key is nil without the flag.
type keyFlag struct {
	path string
	key  *encryption.Key
}

func addKeyFlag(command *cobra.Command) *keyFlag {
	f := &keyFlag{}
	command.Flags().Var(f, "encryption-key", "the backup is encrypted with the secret key in this file, which age-keygen creates")
	return f
}

func (f *keyFlag) Set(path string) (err error) {
	f.path = path
	f.key, err = encryption.LoadKey(path)
	return err
}

func (f *keyFlag) String() string { return f.path }

func (*keyFlag) Type() string { return "FILE" }

func openTarget(command *cobra.Command, location string, key *encryption.Key) (target backup.Target, err error) {
	target.Key = key
	if location != standardStream {
		if target.Store, err = objectstore.Open(location); err != nil {
			return target, err
		}
		if hasContinuousBackup(command, target.Store) {
			return target, fmt.Errorf("%q has a continuous backup; pass --continuous, or another location", target.Store)
		}
	} else if target.Stream = command.OutOrStdout(); term.IsTerminal(int(os.Stdout.Fd())) {
		return target, errors.New("standard output is a terminal; redirect it to a file or a pipe")
	}
	return target, nil
}

func openArchive(location string, key *encryption.Key) (archive.Archive, error) {
	if location == standardStream {
		return archive.Archive{}, errors.New("a continuous backup needs a directory or an S3 prefix, not a standard stream")
	}
	store, err := objectstore.Open(location)
	return archive.Archive{Store: store, Key: key}, err
}

// openBackup returns the single backup at location, or the state of a continuous one that target selects.
func openBackup(command *cobra.Command, location string, key *encryption.Key, target archive.Target) (file *backup.File, err error) {
	if location == standardStream {
		file, err = backup.CopyToTemporaryFile(location, command.InOrStdin(), key)
	} else {
		opened, openErr := openArchive(location, key)
		if openErr != nil {
			return nil, openErr
		}
		file, err = backup.OpenObject(command.Context(), opened.Store, key)
		// Credentials may lack the permission for the key, or for a listing of the prefix.
		switch isContinuous := hasContinuousBackup(command, opened.Store); {
		case archive.MayBePrefix(err) && (isContinuous || !errors.Is(err, fs.ErrPermission)):
			file, _, err = archive.Assembler{Archive: opened, Target: target, Reporter: newTransferReporter(command)}.AssembleFile(command.Context())
			return file, err
		case err == nil && isContinuous:
			file.Close()
			return nil, fmt.Errorf("%q is both a single backup and the prefix of a continuous one; move the single backup to another key", opened.Store)
		}
	}
	if err == nil && target.IsPast() {
		file.Close()
		return nil, fmt.Errorf("--time and --revision need a continuous backup, but LOCATION has the single backup of revision %d", file.Manifest.Revision)
	}
	return file, err
}

// hasContinuousBackup is false if store cannot be listed, since a single backup needs no such permission.
func hasContinuousBackup(command *cobra.Command, store objectstore.Store) bool {
	bases, _ := archive.Archive{Store: store}.ListBases(command.Context())
	return len(bases) > 0
}

// verifyHistory reads the earlier states at location, if that has a continuous backup. It follows the verification of the last one.
func verifyHistory(command *cobra.Command, location string, key *encryption.Key) error {
	if location == standardStream {
		return nil
	}
	opened, err := openArchive(location, key)
	if err != nil || !hasContinuousBackup(command, opened.Store) {
		return err
	}
	reporter := newTransferReporter(command)
	reporter.ReportMessage("the last state is intact; checking the earlier states")
	return opened.VerifyHistory(command.Context(), reporter)
}
