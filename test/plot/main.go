// Command plot draws latency against load from the "point" rows that `make compare` prints. It
// ignores all other lines, and takes the image format from the extension of OUTPUT.
//
//	go -C test run ./plot ../latency.svg < journal/images/latency.csv
package main

import (
	"errors"
	"log"
	"os"
)

func main() {
	log.SetFlags(0)
	if err := runCommand(os.Args[1:]); err != nil {
		log.Fatal("plot: ", err)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) != 1 {
		return errors.New("usage: plot OUTPUT < CSV")
	}
	curves, err := readCurves(os.Stdin)
	if err != nil {
		return err
	}
	return drawCurves(curves, arguments[0])
}
