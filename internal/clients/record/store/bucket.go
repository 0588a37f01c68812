package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/singleflight"
)

// S3 says how to reach a bucket. Nothing but the endpoint is contacted, so credentials are never looked for elsewhere.
type S3 struct {
	Endpoint, Region                   string
	AccessKey, SecretKey, SessionToken string
}

// silenceLimit is how long a write may make no progress. One that shares a narrow line may take far longer in all.
const silenceLimit = 15 * time.Second

type bucket struct {
	pin
	clock
	checks       singleflight.Group
	checked      atomic.Pointer[time.Time] // when the pinned object was last there
	transport    http.RoundTripper
	client       *minio.Client
	name, prefix string
}

func openBucket(place string, s3 S3) (*bucket, error) {
	name, prefix, _ := strings.Cut(place, "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, err
	}
	u, err := url.Parse(s3.Endpoint)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || strings.Trim(u.Path, "/") != "" {
		return nil, errors.New("S3 needs AWS_ENDPOINT_URL, such as https://s3.eu-west-2.amazonaws.com")
	}
	if s3.AccessKey == "" || s3.SecretKey == "" {
		return nil, errors.New("S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.Proxy, transport.MaxIdleConnsPerHost, transport.MaxConnsPerHost = nil, MostCalls, MostCalls
	b := &bucket{transport: transport, name: name, prefix: strings.Trim(prefix, "/")}
	b.client, err = minio.New(u.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(s3.AccessKey, s3.SecretKey, s3.SessionToken),
		Region: cmp.Or(s3.Region, s3utils.GetRegionFromURL(*u), "us-east-1"),
		Secure: u.Scheme == "https", Transport: b, MaxRetries: 2,
	})
	if err != nil {
		return nil, err
	}
	b.client.SetS3EnableDualstack(false)
	return b, nil
}

// RoundTrip reads the server's clock from its answers.
func (b *bucket) RoundTrip(r *http.Request) (*http.Response, error) {
	began := time.Now()
	answer, err := b.transport.RoundTrip(r)
	if err == nil {
		if date, err := http.ParseTime(answer.Header.Get("Date")); err == nil {
			b.saw(date, began.Add(-time.Second), time.Now())
		}
	}
	return answer, err
}

// present looks for the pinned object, at most once a second.
func (b *bucket) present(ctx context.Context) error {
	if at := b.checked.Load(); b.key == "" || at != nil && time.Since(*at) < time.Second {
		return nil
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case result := <-b.checks.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), silenceLimit)
		defer cancel()
		err := b.check(func(key string) ([]byte, error) { return b.get(ctx, key) })
		if err == nil {
			b.checked.Store(new(time.Now()))
		}
		return nil, err
	}):
		return result.Err
	}
}

func (b *bucket) Put(ctx context.Context, key string, data []byte) error {
	return b.put(ctx, key, data, minio.PutObjectOptions{})
}

func (b *bucket) Create(ctx context.Context, key string, data []byte) (err error) {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	// While another's write is under way, S3 answers 409. That may yet fail, so only asking again tells who has won.
	for pause := 50 * time.Millisecond; pause < silenceLimit/2; pause *= 2 {
		var refusal minio.ErrorResponse
		if err = b.put(ctx, key, data, options); !errors.As(err, &refusal) || refusal.StatusCode != http.StatusConflict {
			break
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
	return err
}

func (b *bucket) put(ctx context.Context, key string, data []byte, options minio.PutObjectOptions) error {
	if err := b.present(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(silenceLimit, func() { cancel(fmt.Errorf("nothing has moved for %v", silenceLimit)) })
	defer silence.Stop()
	options.DisableMultipart, options.SendContentMd5, options.DisableContentSha256, options.Progress = true, true, true, progress{silence}
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, key), bytes.NewReader(data), int64(len(data)), options)
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return explain(key, err)
}

// progress is read by the library as it sends.
type progress struct{ silence *time.Timer }

func (p progress) Read(sent []byte) (int, error) {
	p.silence.Reset(silenceLimit)
	return len(sent), nil
}

func (b *bucket) Get(ctx context.Context, key string) ([]byte, error) {
	if err := b.present(ctx); err != nil {
		return nil, err
	}
	return b.get(ctx, key)
}

func (b *bucket) GetListed(ctx context.Context, key string) ([]byte, error) { return b.Get(ctx, key) }

func (b *bucket) get(ctx context.Context, key string) ([]byte, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, key), minio.GetObjectOptions{})
	if err != nil {
		return nil, explain(key, err)
	}
	defer body.Close()
	return io.ReadAll(body)
}

func (b *bucket) List(ctx context.Context, folder string) (items []Item, err error) {
	objects, err := b.under(ctx, folder, false)
	for _, o := range objects {
		items = append(items, Item{Name: path.Base(o.Key), Size: o.Size, Saved: o.LastModified, Folder: strings.HasSuffix(o.Key, "/")})
	}
	return items, err
}

func (b *bucket) under(ctx context.Context, folder string, recursive bool) (objects []minio.ObjectInfo, err error) {
	if err := b.present(ctx); err != nil {
		return nil, err
	}
	prefix := strings.TrimPrefix(path.Join(b.prefix, folder)+"/", "/")
	for o := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: recursive}) {
		if o.Err != nil {
			return nil, explain(folder, o.Err)
		}
		if o.Key != prefix {
			objects = append(objects, o)
		}
	}
	return objects, ctx.Err() // the library ends a cancelled listing as if it were whole
}

func (b *bucket) Remove(ctx context.Context, folder string, items []Item) error {
	if err := b.present(ctx); err != nil || len(items) == 0 {
		return err
	}
	var objects []minio.ObjectInfo
	for _, item := range items {
		if !item.Folder {
			objects = append(objects, minio.ObjectInfo{Key: path.Join(b.prefix, folder, item.Name)})
			continue
		}
		within, err := b.under(ctx, path.Join(folder, item.Name), true)
		if err != nil {
			return err
		}
		objects = append(objects, within...)
	}
	results, err := b.client.RemoveObjectsWithIter(ctx, b.name, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		err = cmp.Or(err, result.Err)
	}
	return explain(folder, err)
}

func explain(key string, err error) error {
	switch code := minio.ToErrorResponse(err).Code; {
	case err == nil:
		return nil
	case code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case code == minio.PreconditionFailed:
		err = fs.ErrExist
	}
	return fmt.Errorf("S3 %s: %w", key, err)
}
