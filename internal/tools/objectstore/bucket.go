package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// bucketStore keeps objects below a prefix of an S3 bucket. It assumes no order of listings, and that any call may have an unknown outcome.
type bucketStore struct {
	client         minio.Core
	bucket, prefix string
	credentials    *credentials.Credentials
	// canRenewCredentials is false for those of the environment.
	canRenewCredentials bool
	// hasOrderedListings is true for Amazon's general purpose buckets, the only ones whose order is documented.
	hasOrderedListings bool
	// isReachable is set by the first response that does not reject the credentials.
	isReachable atomic.Bool
}

func (s *bucketStore) String() string { return "s3://" + path.Join(s.bucket, s.prefix) }

func (s *bucketStore) getKey(name string) string {
	if name == "" || s.prefix == "" {
		return s.prefix + name
	}
	return s.prefix + "/" + name
}

func (s *bucketStore) getURL(name string) string { return "s3://" + s.bucket + "/" + s.getKey(name) }

// convertError names the object, and translates the codes that Store defines.
func (s *bucketStore) convertError(operation, name string, err error) error {
	switch code := getErrorCode(err); {
	case err == nil:
		return nil
	case code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case code == minio.PreconditionFailed:
		err = fs.ErrExist
	case code == minio.AccessDenied:
		err = fmt.Errorf("%w: %w", fs.ErrPermission, err)
	case slices.Contains(expiryCodes, code) && !s.canRenewCredentials:
		err = fmt.Errorf("%w: %w", ErrCredentialsExpired, err)
	}
	return fmt.Errorf("%s %q: %w", operation, s.getURL(name), err)
}

func (s *bucketStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	key := s.getKey(name)
	if key == "" {
		return nil, fmt.Errorf("%q names a bucket and no object: %w", s, fs.ErrNotExist)
	}
	object, err := s.startDownload(ctx, name)
	if getErrorCode(err) == minio.AccessDenied {
		// S3 also denies the read of an absent key, unless the credentials may list the whole bucket.
		if keys, listErr := s.listKeys(ctx, minio.ListObjectsOptions{Prefix: key}); listErr == nil && !slices.Contains(keys, key) {
			err = fs.ErrNotExist
		} else if listErr == nil {
			object, err = s.startDownload(ctx, name) // It may have been created meanwhile.
		}
	}
	if err == nil && name == "" && object.info.Size == 0 {
		// Some servers and tools represent a prefix as an empty object.
		err = cmp.Or(object.Close(), fs.ErrNotExist)
	}
	if err != nil {
		return nil, s.convertError("read", name, err)
	}
	return object, nil
}

func (s *bucketStore) CreateObject(ctx context.Context, name string, data []byte) error {
	options, sums := minio.PutObjectOptions{DisableContentSha256: true}, s.computeChecksums(data)
	options.SetMatchETagExcept("*")
	return s.convertError("create", name, s.retryCall(ctx, shortRetryTimeout, func() error {
		_, err := s.client.PutObject(ctx, s.bucket, s.getKey(name), bytes.NewReader(data), int64(len(data)), sums.md5Base64, sums.sha256Hex, options)
		return err
	}))
}

func (s *bucketStore) listKeys(ctx context.Context, options minio.ListObjectsOptions) (keys []string, err error) {
	options.FetchOwner = new(false)
	err = s.retryCall(ctx, retryTimeout, func() error {
		keys = nil
		for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
			if object.Err != nil {
				return object.Err
			}
			keys = append(keys, object.Key)
		}
		return context.Cause(ctx) // The iterator ends without an error if ctx does.
	})
	return keys, err
}

func (s *bucketStore) ListObjects(ctx context.Context, directory, startAfter string) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: s.getKey(directory) + "/"}
	if startAfter != "" && s.hasOrderedListings {
		options.StartAfter = options.Prefix + startAfter
	}
	keys, err := s.listKeys(ctx, options)
	if err != nil {
		return nil, s.convertError("list", directory, err)
	}
	for _, key := range keys {
		if name := strings.TrimPrefix(key, options.Prefix); name > startAfter && !strings.HasSuffix(name, "/") {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (s *bucketStore) DeleteObjects(ctx context.Context, directory string, names []string) error {
	const maxRequestKeyCount = 1000
	for batch := range slices.Chunk(names, maxRequestKeyCount) {
		err := s.retryCall(ctx, retryTimeout, func() (err error) {
			objects := make(chan minio.ObjectInfo, len(batch))
			for _, name := range batch {
				objects <- minio.ObjectInfo{Key: s.getKey(directory + "/" + name)}
			}
			close(objects)
			for failure := range s.client.RemoveObjects(ctx, s.bucket, objects, minio.RemoveObjectsOptions{}) {
				if getErrorCode(failure.Err) != minio.NoSuchKey {
					err = cmp.Or(err, failure.Err)
				}
			}
			return cmp.Or(err, ctx.Err())
		})
		if err != nil {
			return s.convertError("delete objects in", directory, err)
		}
	}
	return nil
}

func (s *bucketStore) DeletePartialObjects(ctx context.Context, directory string) error {
	var uploads []minio.ObjectMultipartInfo
	err := s.retryCall(ctx, retryTimeout, func() (err error) {
		uploads = nil
		for upload := range s.client.ListIncompleteUploads(ctx, s.bucket, s.getKey(directory)+"/", true) {
			uploads, err = append(uploads, upload), cmp.Or(err, upload.Err)
		}
		return err
	})
	for index := 0; err == nil && index < len(uploads); index++ {
		err = s.abortUpload(ctx, uploads[index].Key, uploads[index].UploadID)
	}
	return s.convertError("abort the uploads in", directory, err)
}
