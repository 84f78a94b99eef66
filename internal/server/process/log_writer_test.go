package process

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogWriterCountsEachLineThatItDrops(t *testing.T) {
	const lineCount = 2 * maxQueuedLogLines
	reader, output := io.Pipe()
	writer := NewLogWriter(output)
	for index := range lineCount {
		fmt.Fprintln(writer, index)
	}
	go func() {
		flushed := make(chan struct{})
		writer.queue <- logItem{flushed: flushed}
		<-flushed
		_ = output.Close()
	}()
	receivedCount := 0
	for scanner := bufio.NewScanner(reader); scanner.Scan(); receivedCount++ {
		if receivedCount < maxQueuedLogLines {
			require.Equal(t, fmt.Sprint(receivedCount), scanner.Text())
		}
	}
	require.InDelta(t, maxQueuedLogLines, receivedCount, 1)
	require.EqualValues(t, lineCount-receivedCount, writer.droppedLineCount.Load())
}
