package main

import (
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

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
		target.Store, err = objectstore.Open(location)
	} else if target.Stream = command.OutOrStdout(); term.IsTerminal(int(os.Stdout.Fd())) {
		err = errors.New("standard output is a terminal; redirect it to a file or a pipe")
	}
	return target, err
}

// openBackup copies a backup that is not a local file to a temporary one, since a restore reads it several times.
func openBackup(command *cobra.Command, location string, key *encryption.Key) (*backup.File, error) {
	input := command.InOrStdin()
	if location != standardStream {
		store, err := objectstore.Open(location)
		if err != nil {
			return nil, err
		}
		if path, isLocal := objectstore.GetLocalPath(store); isLocal {
			return backup.OpenFile(path, key)
		}
		object, err := store.OpenObject(command.Context(), "")
		if err != nil {
			return nil, err
		}
		defer func() { _ = object.Close() }()
		input, location = object, store.String()
	}
	return backup.CreateTemporaryFile(location, key, func(output io.Writer) error {
		_, err := io.Copy(output, input)
		return err
	})
}
