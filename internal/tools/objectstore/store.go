// Package objectstore stores immutable objects under a URL: in a bucket of an S3 server, or in a directory.
//
// An object becomes visible only once it is complete and durable. A Store is safe for concurrent use, also by
// several processes.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"regexp"
)

var (
	// ErrCreateOnly is a result of the checkTarget of WriteObject, with which a bucket creates the object but does not replace it.
	ErrCreateOnly = errors.New("an object that cannot be read is never replaced")
	// ErrCredentialsExpired ends all calls of this process.
	ErrCredentialsExpired = errors.New("the credentials in the environment have expired; restart the command with new ones, or use the parameter credentials=file or credentials=iam")
)

// Store holds the objects below one location. Names are separated by slashes, and the empty name is the location itself.
// A denied call fails with fs.ErrPermission. A bucket repeats a call that fails otherwise for up to 2 minutes, but CreateObject only for seconds.
type Store interface {
	// OpenObject returns the content of an object. The error is fs.ErrNotExist if there is none.
	OpenObject(ctx context.Context, name string) (io.ReadCloser, error)
	// CreateObject fails with fs.ErrExist if the object exists. Of concurrent calls, at most one succeeds.
	// A call whose first request has succeeded without a response also fails so.
	CreateObject(ctx context.Context, name string, data []byte) error
	// WriteObject creates or replaces an object with the output of produce. It calls checkTarget before and after
	// produce. If either function fails, the object is unchanged.
	WriteObject(ctx context.Context, name string, checkTarget func() error, produce func(io.Writer) error) error
	// ListObjects returns the names within directory that are above startAfter, in ascending order.
	ListObjects(ctx context.Context, directory, startAfter string) ([]string, error)
	// DeleteObjects deletes names within directory. An absent object is no error.
	DeleteObjects(ctx context.Context, directory string, names []string) error
	// DeletePartialObjects frees the space of the interrupted writes in directory. A running WriteObject may then fail.
	DeletePartialObjects(ctx context.Context, directory string) error
	// String returns the location, without credentials.
	String() string
}

var schemePattern = regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9+.-]*://`)

// Open returns the Store at location, which is a path, file:///PATH or s3://BUCKET/PREFIX. It sends no request.
func Open(location string) (Store, error) {
	if !schemePattern.MatchString(location) {
		if location == "" {
			return nil, fmt.Errorf("location %q is empty", location)
		}
		return directoryStore{root: location}, nil
	}
	parsed, err := url.Parse(location)
	switch {
	case err != nil || parsed.User != nil:
		// The location is omitted, since it may hold a secret.
		return nil, fmt.Errorf("the URL is malformed or contains credentials; pass those in %s and %s", accessKeyVariable, secretKeyVariable)
	case parsed.Fragment != "":
		return nil, fmt.Errorf("URL %q has a fragment; write # as %%23", location)
	case parsed.Scheme == "s3":
		return openBucket(parsed)
	case parsed.Scheme != "file":
		return nil, fmt.Errorf("URL %q has the scheme %q, but only s3 and file are supported", location, parsed.Scheme)
	case parsed.Host != "" || parsed.Path == "" || parsed.RawQuery != "":
		return nil, fmt.Errorf("URL %q must have the form file:///ABSOLUTE/PATH", location)
	}
	return directoryStore{root: parsed.Path}, nil
}

// GetLocalPath returns the path of store, if it is in the local file system.
func GetLocalPath(store Store) (path string, isLocal bool) {
	directory, isLocal := store.(directoryStore)
	return directory.root, isLocal
}
