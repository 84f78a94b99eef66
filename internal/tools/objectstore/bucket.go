package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

// An upload buffers maxUploadCount parts. S3 allows 10,000 parts, so an object has at most 312 GiB.
const partBytes, maxUploadCount = 32 << 20, 4

// bucketStore keeps objects below a prefix of an S3 bucket.
type bucketStore struct {
	client         *minio.Client
	bucket, prefix string
}

func (s *bucketStore) String() string { return "s3://" + path.Join(s.bucket, s.prefix) }

func (s *bucketStore) getKey(name string) string {
	if name == "" || s.prefix == "" {
		return s.prefix + name
	}
	return s.prefix + "/" + name
}

// convertError names the object, and translates the codes that Store defines.
func (s *bucketStore) convertError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed:
		err = fs.ErrExist
	}
	return fmt.Errorf("%s %q: %w", operation, "s3://"+s.bucket+"/"+s.getKey(name), err)
}

func (s *bucketStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	if s.getKey(name) == "" {
		return nil, fmt.Errorf("%q names a bucket and no object: %w", s, fs.ErrNotExist)
	}
	body, info, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.getKey(name), minio.GetObjectOptions{})
	if err != nil {
		return nil, s.convertError("read", name, err)
	} else if name == "" && info.Size == 0 {
		// Some servers and tools represent a prefix as an empty object.
		return nil, s.convertError("read", name, cmp.Or(body.Close(), fs.ErrNotExist))
	}
	return &download{ReadCloser: body, open: func(offset int64) (body io.ReadCloser, err error) {
		var options minio.GetObjectOptions
		if err = cmp.Or(options.SetRange(offset, 0), options.SetMatchETag(info.ETag)); err == nil {
			body, _, _, err = minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.getKey(name), options)
		}
		if err != nil {
			err = fmt.Errorf("continue to read %q at offset %d: %w", s.getKey(name), offset, err)
		}
		return body, err
	}}, nil
}

// download continues after a broken connection, as long as each connection delivers some bytes.
type download struct {
	io.ReadCloser
	open               func(offset int64) (io.ReadCloser, error)
	offset, openOffset int64
}

func (d *download) Read(data []byte) (int, error) {
	count, err := d.ReadCloser.Read(data)
	if d.offset += int64(count); err == nil || errors.Is(err, io.EOF) || d.offset == d.openOffset {
		return count, err
	}
	body, err := d.open(d.offset)
	if err == nil {
		_ = d.Close()
		d.ReadCloser, d.openOffset = body, d.offset
	}
	return count, err
}

func (s *bucketStore) CreateObject(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true, DisableMultipart: true}
	options.SetMatchETagExcept("*")
	_, err := s.client.PutObject(ctx, s.bucket, s.getKey(name), bytes.NewReader(data), int64(len(data)), options)
	return s.convertError("create", name, err)
}

func (s *bucketStore) WriteObject(ctx context.Context, name string, checkTarget func() error, produce func(io.Writer) error) error {
	if err := checkTarget(); err != nil {
		return err
	}
	reader, writer := io.Pipe()
	var upload errgroup.Group
	upload.Go(func() error {
		options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true, PartSize: partBytes, NumThreads: maxUploadCount, ConcurrentStreamParts: true}
		_, err := s.client.PutObject(ctx, s.bucket, s.getKey(name), reader, -1, options)
		err = s.convertError("write", name, err)
		return errors.Join(err, reader.CloseWithError(err))
	})
	err := produce(writer)
	if err == nil {
		err = checkTarget()
	}
	if err != nil {
		// The client would take err for the end of the content if it were io.ErrUnexpectedEOF.
		_ = writer.CloseWithError(context.Canceled)
	}
	return cmp.Or(err, writer.Close(), upload.Wait())
}

func (s *bucketStore) ListObjects(ctx context.Context, directory, startAfter string) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: s.getKey(directory) + "/"}
	if startAfter != "" {
		options.StartAfter = options.Prefix + startAfter
	}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if object.Err != nil {
			return nil, s.convertError("list", directory, object.Err)
		} else if !strings.HasSuffix(object.Key, "/") {
			names = append(names, strings.TrimPrefix(object.Key, options.Prefix))
		}
	}
	return names, context.Cause(ctx) // The iterator ends without an error if ctx does.
}

func (s *bucketStore) DeleteObjects(ctx context.Context, directory string, names []string) (err error) {
	objects := make(chan minio.ObjectInfo, len(names))
	for _, name := range names {
		objects <- minio.ObjectInfo{Key: s.getKey(directory + "/" + name)}
	}
	close(objects)
	for failure := range s.client.RemoveObjects(ctx, s.bucket, objects, minio.RemoveObjectsOptions{}) {
		err = cmp.Or(err, failure.Err)
	}
	return s.convertError("delete objects in", directory, cmp.Or(err, ctx.Err()))
}

func (s *bucketStore) DeletePartialObjects(ctx context.Context, directory string) (err error) {
	for upload := range s.client.ListIncompleteUploads(ctx, s.bucket, s.getKey(directory)+"/", true) {
		if err = cmp.Or(err, upload.Err); upload.Err == nil {
			err = cmp.Or(err, minio.Core{Client: s.client}.AbortMultipartUpload(ctx, s.bucket, upload.Key, upload.UploadID))
		}
	}
	return s.convertError("abort the uploads in", directory, err)
}
