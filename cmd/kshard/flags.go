package main

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

func markRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// byteSizeFlag is a flag value such as 1048576, 512MiB or 4GB.
type byteSizeFlag int64

func (b *byteSizeFlag) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a size, such as 1048576, 512MiB or 4GiB", text)
	}
	*b = byteSizeFlag(size)
	return nil
}

func (b *byteSizeFlag) String() string { return fmt.Sprint(int64(*b)) }

func (*byteSizeFlag) Type() string { return "BYTES" }
