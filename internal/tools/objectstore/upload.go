package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/errgroup"
)

// An upload buffers maxUploadCount parts. S3 allows maxPartCount parts, so an object has at most 312 GiB.
const partBytes, maxUploadCount, maxPartCount = 32 << 20, 4, 10_000

var errOtherContent = errors.New("the object has another content than the upload")

// checksums has the values of the two headers by which the server verifies a body.
type checksums struct{ md5Base64, sha256Hex string }

// computeChecksums includes MD5, which a bucket with Object Lock requires and a directory bucket does not support.
func (s *bucketStore) computeChecksums(data []byte) (sums checksums) {
	if !s3utils.IsS3ExpressBucket(s.bucket) {
		sum := md5.Sum(data)
		sums.md5Base64 = base64.StdEncoding.EncodeToString(sum[:])
	}
	sum := sha256.Sum256(data)
	sums.sha256Hex = hex.EncodeToString(sum[:])
	return sums
}

// uploadedPart is complete once the upload's group has finished.
type uploadedPart struct {
	minio.CompletePart
	sha256Hex string
}

// upload is a multipart upload. The client's own one cannot repeat a single part for long, nor resolve the unknown outcome of its completion.
type upload struct {
	store    *bucketStore
	name, id string
	// partContext ends at the first failure in group.
	partContext context.Context
	group       *errgroup.Group
	// buffer is the next part, and freeBuffers has the buffers that no part uses.
	buffer      []byte
	freeBuffers chan []byte
	parts       []*uploadedPart
	byteCount   int64
}

func (s *bucketStore) WriteObject(ctx context.Context, name string, checkTarget func() error, produce func(io.Writer) error) (err error) {
	if err := checkTarget(); err != nil && !errors.Is(err, ErrCreateOnly) {
		return err
	}
	u := &upload{store: s, name: name, freeBuffers: make(chan []byte, maxUploadCount)}
	for range maxUploadCount - 1 {
		u.freeBuffers <- nil
	}
	err = s.retryCall(ctx, retryTimeout, func() (err error) {
		u.id, err = s.client.NewMultipartUpload(ctx, s.bucket, s.getKey(name), minio.PutObjectOptions{})
		return err
	})
	if err != nil {
		return s.convertError("write", name, err)
	}
	partContext, cancelParts := context.WithCancel(ctx)
	u.group, u.partContext = errgroup.WithContext(partContext)
	defer func() {
		cancelParts()
		if _ = u.group.Wait(); err != nil {
			u.abortUpload(ctx)
		}
	}()
	if err = produce(u); err == nil && (len(u.buffer) > 0 || len(u.parts) == 0) {
		err = u.sendPart()
	}
	if err != nil {
		return err
	} else if err := u.group.Wait(); err != nil {
		return err
	}
	var options minio.PutObjectOptions
	checkErr := checkTarget()
	if errors.Is(checkErr, ErrCreateOnly) {
		options.SetMatchETagExcept("*")
	} else if checkErr != nil {
		return checkErr
	}
	if err := u.completeUpload(ctx, options); err != nil {
		return errors.Join(s.convertError("write", name, err), checkErr)
	}
	return nil
}

func (u *upload) Write(data []byte) (count int, err error) {
	for count < len(data) && err == nil {
		length := min(len(data)-count, partBytes-len(u.buffer))
		if u.buffer, count = append(u.buffer, data[count:count+length]...), count+length; len(u.buffer) == partBytes {
			err = u.sendPart()
		}
	}
	return count, err
}

// sendPart starts the upload of buffer, and waits for a free one.
func (u *upload) sendPart() error {
	if len(u.parts) == maxPartCount {
		return fmt.Errorf("object %q exceeds %d parts of %d MiB", u.store.getURL(u.name), maxPartCount, partBytes>>20)
	}
	s, data, part := u.store, u.buffer, &uploadedPart{CompletePart: minio.CompletePart{PartNumber: len(u.parts) + 1}}
	u.parts, u.byteCount, u.buffer = append(u.parts, part), u.byteCount+int64(len(data)), nil
	u.group.Go(func() error {
		sums := s.computeChecksums(data)
		options := minio.PutObjectPartOptions{Md5Base64: sums.md5Base64, Sha256Hex: sums.sha256Hex, DisableContentSha256: true}
		err := s.retryCall(u.partContext, retryTimeout, func() error {
			stored, err := s.client.PutObjectPart(u.partContext, s.bucket, s.getKey(u.name), u.id, part.PartNumber, bytes.NewReader(data), int64(len(data)), options)
			part.ETag, part.sha256Hex = stored.ETag, sums.sha256Hex
			return err
		})
		if err == nil {
			u.freeBuffers <- data[:0]
		}
		return s.convertError("write", u.name, err)
	})
	select {
	case u.buffer = <-u.freeBuffers:
		return nil
	case <-u.partContext.Done():
		return context.Cause(u.partContext)
	}
}

// completeUpload succeeds also if a request whose response was lost has created the object, or still does.
func (u *upload) completeUpload(ctx context.Context, options minio.PutObjectOptions) error {
	s, parts := u.store, make([]minio.CompletePart, len(u.parts))
	for index, part := range u.parts {
		parts[index] = part.CompletePart
	}
	return s.retryCall(ctx, retryTimeout, func() error {
		_, err := s.client.CompleteMultipartUpload(ctx, s.bucket, s.getKey(u.name), u.id, parts, options)
		code := getErrorCode(err)
		if code != minio.NoSuchUpload && code != minio.PreconditionFailed {
			return err
		}
		if compareErr := u.compareObject(ctx); compareErr == nil {
			return nil
		} else if code == minio.NoSuchUpload {
			return fmt.Errorf("the server has no such upload, and the result is unconfirmed: %v", compareErr) //nolint:errorlint // An unwrapped error is transient.
		}
		return err
	})
}

// compareObject returns nil if the object consists of the uploaded parts. An ETag would not show that for an encrypted object.
func (u *upload) compareObject(ctx context.Context) error {
	object, err := u.store.startDownload(ctx, u.name)
	if err != nil {
		return err
	}
	defer func() { _ = object.Close() }()
	if object.info.Size != u.byteCount {
		return errOtherContent
	}
	for _, part := range u.parts {
		hash := sha256.New()
		if _, err := io.Copy(hash, io.LimitReader(object, partBytes)); err != nil || hex.EncodeToString(hash.Sum(nil)) != part.sha256Hex {
			return cmp.Or(err, errOtherContent)
		}
	}
	return nil
}

// abortUpload frees the parts, also after the end of ctx. If that fails, DeletePartialObjects or a lifecycle rule must do it.
func (u *upload) abortUpload(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shortRetryTimeout)
	defer cancel()
	_ = u.store.abortUpload(ctx, u.store.getKey(u.name), u.id)
}

// abortUpload succeeds also if the upload has ended.
func (s *bucketStore) abortUpload(ctx context.Context, key, id string) error {
	err := s.retryCall(ctx, retryTimeout, func() error { return s.client.AbortMultipartUpload(ctx, s.bucket, key, id) })
	if getErrorCode(err) == minio.NoSuchUpload {
		return nil
	}
	return err
}
