package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/minio/minio-go/v7"
)

// download reads one version of an object, over as many connections as that takes.
type download struct {
	ctx   context.Context
	store *bucketStore
	name  string
	// info is from the first response. body is nil after a failure.
	info   minio.ObjectInfo
	body   io.ReadCloser
	offset int64
}

func (s *bucketStore) startDownload(ctx context.Context, name string) (*download, error) {
	d := &download{ctx: ctx, store: s, name: name}
	return d, s.retryCall(ctx, retryTimeout, d.openBody)
}

func (d *download) openBody() error {
	var options minio.GetObjectOptions
	if d.offset > 0 {
		if err := cmp.Or(options.SetRange(d.offset, 0), options.SetMatchETag(d.info.ETag)); err != nil {
			return permanentError{err}
		}
	}
	body, info, _, err := d.store.client.GetObject(d.ctx, d.store.bucket, d.store.getKey(d.name), options)
	if err != nil {
		return err
	} else if d.offset == 0 {
		d.info = info
	} else if info.ETag != d.info.ETag || info.Size != d.info.Size-d.offset {
		_ = body.Close()
		return permanentError{errors.New("the server sent another version or range of the object")}
	}
	d.body = body
	return nil
}

func (d *download) Read(data []byte) (count int, err error) {
	isEnd := false
	err = d.store.retryCall(d.ctx, retryTimeout, func() (err error) {
		if d.body == nil {
			if err := d.openBody(); err != nil {
				return err
			}
		}
		count, err = d.body.Read(data)
		d.offset += int64(count)
		if isEnd = errors.Is(err, io.EOF) || d.offset == d.info.Size; isEnd || err == nil {
			return nil
		} else if _ = d.Close(); count > 0 {
			return nil
		}
		return err
	})
	if err != nil {
		// The cause is not wrapped: a caller would take io.ErrUnexpectedEOF for a truncated object.
		return 0, fmt.Errorf("read %q at offset %d: %v", d.store.getURL(d.name), d.offset, err) //nolint:errorlint // See above.
	} else if isEnd {
		return count, io.EOF
	}
	return count, nil
}

func (d *download) Close() (err error) {
	if d.body != nil {
		err, d.body = d.body.Close(), nil
	}
	return err
}
