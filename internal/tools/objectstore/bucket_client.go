package objectstore

import (
	"cmp"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	accessKeyVariable, secretKeyVariable = "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"
	environmentSource                    = "environment"
	defaultEndpoint                      = "https://s3.amazonaws.com"
	// stallTimeout ends a connection that transfers no byte in either direction.
	stallTimeout = 30 * time.Second
	// completionTimeout replaces it for CompleteMultipartUpload, for which a server may need minutes.
	completionTimeout = 10 * time.Minute
	// maxAttemptCount lets the client follow a response that names the bucket's region. retryCall does the other repetitions.
	maxAttemptCount = 2
)

var bucketParameters = []string{"endpoint", "region", "credentials"}

func openBucket(location *url.URL) (Store, error) {
	store := &bucketStore{bucket: location.Host, prefix: strings.Trim(location.Path, "/")}
	parameters, err := url.ParseQuery(location.RawQuery)
	if err = cmp.Or(err, s3utils.CheckValidBucketName(store.bucket)); err != nil {
		return nil, fmt.Errorf("URL %q: %w", store, err)
	}
	for name := range parameters {
		if !slices.Contains(bucketParameters, name) {
			return nil, fmt.Errorf("URL %q has the unknown parameter %q; expected one of %q", store, name, bucketParameters)
		}
	}
	endpoint, err := url.Parse(cmp.Or(parameters.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the endpoint of URL %q must have the form https://HOST[:PORT] or http://HOST[:PORT]", store)
	}
	transport, err := newTransport(endpoint.Scheme == "https", stallTimeout)
	if err != nil {
		return nil, err
	}
	source := cmp.Or(parameters.Get("credentials"), environmentSource)
	store.canRenewCredentials = source != environmentSource
	store.hasOrderedListings = s3utils.IsAmazonEndpoint(*endpoint) && !s3utils.IsS3ExpressBucket(store.bucket)
	if store.credentials, err = selectCredentials(source); err == nil {
		store.client.Client, err = minio.New(endpoint.Host, &minio.Options{
			Creds: store.credentials, Secure: endpoint.Scheme == "https", Transport: transport, MaxRetries: maxAttemptCount,
			Region: cmp.Or(parameters.Get("region"), os.Getenv("AWS_REGION")),
		})
	}
	if err != nil {
		return nil, fmt.Errorf("URL %q: %w", store, err)
	}
	return store, nil
}

// selectCredentials uses exactly one source. Only "iam" contacts a metadata or token service.
func selectCredentials(source string) (*credentials.Credentials, error) {
	switch source {
	case environmentSource:
		if os.Getenv(accessKeyVariable) == "" || os.Getenv(secretKeyVariable) == "" {
			return nil, fmt.Errorf("set %s and %s, or add the parameter credentials=file or credentials=iam", accessKeyVariable, secretKeyVariable)
		}
		return credentials.NewEnvAWS(), nil
	case "file":
		return credentials.NewFileAWSCredentials("", ""), nil
	case "iam":
		return credentials.NewIAM(""), nil
	}
	return nil, fmt.Errorf("parameter credentials is %q, but must be environment, file or iam", source)
}
