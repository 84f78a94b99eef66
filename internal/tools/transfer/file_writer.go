package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
)

// writeVerifiedBackup writes source to output. It decodes the same bytes concurrently, so it succeeds only if a restore accepts them.
func writeVerifiedBackup(ctx context.Context, output io.Writer, manifest backup.Manifest, source pages, reporter Reporter) (Totals, error) {
	pipeReader, pipeWriter := io.Pipe()
	var verifier errgroup.Group
	verifier.Go(func() error {
		reader, err := backup.NewReader(pipeReader)
		for err == nil {
			_, err = reader.ReadObjects()
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		err = fmt.Errorf("verify the written backup: %w", err)
		return errors.Join(err, pipeReader.CloseWithError(err))
	})
	totals, err := encodeBackup(ctx, io.MultiWriter(output, pipeWriter), manifest, source, reporter)
	return totals, cmp.Or(err, pipeWriter.Close(), verifier.Wait())
}

func encodeBackup(ctx context.Context, output io.Writer, manifest backup.Manifest, source pages, reporter Reporter) (Totals, error) {
	writer, err := backup.NewWriter(output, manifest)
	if err != nil {
		return Totals{}, err
	}
	totals, err := visitPages(ctx, source, 1, reporter, "saving", func(_ context.Context, page []domain.KeyValue) error {
		for _, object := range page {
			if err := writer.AddObject(object); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return totals, err
	}
	return totals, writer.Finish()
}
