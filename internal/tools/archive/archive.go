// Package archive is the content of a continuous backup's location: bases, and a log of segments.
//
//	log/SEQUENCE                 a Segment: all changes of all shards in one interval of revisions
//	base/SEQUENCE-REVISION-TIME  an ordinary backup file of the state at the end of that segment
//
// Objects are immutable. A segment is created only if its name is free, so of two writers one fails, and no
// sequence number has two contents. A segment names the digest of its predecessor and continues at its last
// revision, except for the first one of a chain, which follows a gap. A base counts only if a segment confirms its
// cluster and revision. A base and the following segments of its chain therefore give the state at any revision.
//
// Pruning frees the names below a base, but never deletes the last base. That base therefore fences a stalled writer.
//
// An Archive is safe for concurrent use.
package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"syscall"

	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/encryption"
	"github.com/rovana-cloud/kshard/internal/tools/objectstore"
)

const logDirectory, baseDirectory = "log", "base"

// ErrOtherWriter refuses the second writer of an archive.
var ErrOtherWriter = errors.New("another continuous backup writes to this location")

// Archive is a location with the key of its objects. Each object uses the content that the key's file has at that time.
type Archive struct {
	Store objectstore.Store
	Key   *encryption.Key
}

// IsDamage reports whether err is due to the content of the archive, so that a repetition fails too.
func IsDamage(err error) bool {
	return errors.Is(err, backup.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, encryption.ErrKeyMismatch)
}

func formatSequence(sequence uint64) string { return fmt.Sprintf("%016d", sequence) }

func getSegmentName(sequence uint64) string { return logDirectory + "/" + formatSequence(sequence) }

// MayBePrefix reports whether err, from a read of the location itself, leaves room for an archive there.
// Credentials for PREFIX/* may not read the key PREFIX.
func MayBePrefix(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EISDIR) || errors.Is(err, fs.ErrPermission)
}

// CheckLocation fails if the location itself is an object, which a restore would take for a single backup.
func (a Archive) CheckLocation(ctx context.Context) error {
	switch _, err := a.readObject(ctx, "", 1); {
	case err == nil:
		return fmt.Errorf("%q is a file or an object, but a continuous backup needs a directory or a prefix", a.Store)
	case MayBePrefix(err):
		return nil
	default:
		return err
	}
}

// ListSegments returns the sequence numbers above after, in ascending order.
func (a Archive) ListSegments(ctx context.Context, after uint64) (sequences []uint64, err error) {
	names, err := a.Store.ListObjects(ctx, logDirectory, formatSequence(after))
	for _, name := range names {
		if sequence, err := strconv.ParseUint(name, 10, 64); err == nil && name == formatSequence(sequence) && sequence > after {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return slices.Compact(sequences), err
}

func (a Archive) readObject(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	object, err := a.Store.OpenObject(ctx, name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = object.Close() }()
	return io.ReadAll(io.LimitReader(object, maxBytes))
}

// ReadSegment returns a segment that is intact by itself.
func (a Archive) ReadSegment(ctx context.Context, sequence uint64) (*Segment, error) {
	name := getSegmentName(sequence)
	data, err := a.readObject(ctx, name, maxSegmentBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("object %s is missing: %w", name, fs.ErrNotExist)
	} else if err != nil {
		return nil, err
	}
	segment, err := decodeSegment(data, a.Key.GetCurrent())
	if err == nil {
		err = segment.checkContent(sequence)
	}
	if err != nil {
		return nil, fmt.Errorf("object %s: %w", name, err)
	}
	return segment, nil
}

// FindLastSequence returns the highest sequence number that a segment or a base has, and at least known.
// A base proves that its segment has existed.
func (a Archive) FindLastSequence(ctx context.Context, known uint64) (uint64, error) {
	bases, err := a.ListBases(ctx)
	if err != nil {
		return 0, err
	} else if len(bases) > 0 {
		known = max(known, bases[len(bases)-1].Sequence)
	}
	sequences, err := a.ListSegments(ctx, known)
	return slices.Max(append(sequences, known)), err
}

// FindHead returns the highest sequence number, which is zero in an empty archive, and the last intact segment.
// A later segment with another key is no damage, and fails the call.
func (a Archive) FindHead(ctx context.Context) (lastSequence uint64, head *Segment, err error) {
	const maxSkippedCount = 64
	bases, err := a.ListBases(ctx)
	var sequences []uint64
	if err == nil && len(bases) > 0 {
		lastSequence = bases[len(bases)-1].Sequence
		sequences, err = a.ListSegments(ctx, lastSequence-min(lastSequence, maxSkippedCount))
	}
	if err == nil && len(sequences) == 0 {
		sequences, err = a.ListSegments(ctx, 0)
	}
	if err != nil || len(sequences)+len(bases) == 0 {
		return 0, nil, err
	}
	damage := fmt.Errorf("%w: it has a base, but no log", backup.ErrDamaged)
	for index, sequence := range slices.Backward(sequences[max(len(sequences)-maxSkippedCount, 0):]) {
		if head, err = a.ReadSegment(ctx, sequence); !IsDamage(err) || errors.Is(err, encryption.ErrKeyMismatch) {
			return max(lastSequence, sequences[len(sequences)-1]), head, err
		} else if index == min(len(sequences), maxSkippedCount)-1 {
			damage = err
		}
	}
	return 0, nil, damage
}

// Upload is the encoded form of a segment. Its publication may be repeated.
type Upload struct {
	archive  Archive
	sequence uint64
	name     string
	data     []byte
}

// PrepareUpload encodes segment, sets its Digest, and verifies that a restore would accept it.
func (a Archive) PrepareUpload(segment *Segment) (Upload, error) {
	data, err := encodeSegment(segment, a.Key.GetCurrent())
	if err == nil {
		err = segment.checkContent(segment.Sequence)
	}
	return Upload{archive: a, sequence: segment.Sequence, name: getSegmentName(segment.Sequence), data: data}, err
}

// Publish fails with ErrOtherWriter if the sequence number has another content, or had one that was pruned.
func (u Upload) Publish(ctx context.Context) error {
	if err := u.createSegment(ctx); err != nil {
		return err
	}
	bases, err := u.archive.ListBases(ctx)
	if err == nil && len(bases) > 0 && bases[len(bases)-1].Sequence >= u.sequence {
		return fmt.Errorf("%w: it has created %s", ErrOtherWriter, bases[len(bases)-1])
	}
	return err
}

func (u Upload) createSegment(ctx context.Context) error {
	err := u.archive.Store.CreateObject(ctx, u.name, u.data)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	// An earlier attempt may have succeeded without a reply.
	existing, err := u.archive.readObject(ctx, u.name, maxSegmentBytes)
	if err == nil && !bytes.Equal(existing, u.data) {
		return fmt.Errorf("%w: it has created %s", ErrOtherWriter, u.name)
	}
	return err
}

// CheckExclusion follows Publish. It fails if the store would let a second writer replace the segment.
func (u Upload) CheckExclusion(ctx context.Context) error {
	switch err := u.archive.Store.CreateObject(ctx, u.name, u.data); {
	case errors.Is(err, fs.ErrExist):
		return nil
	case err != nil:
		return err
	}
	return fmt.Errorf("%w: the server ignores the header If-None-Match, without which a second writer could damage the backup", errors.ErrUnsupported)
}
