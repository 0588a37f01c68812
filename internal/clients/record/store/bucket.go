package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// S3 says how to reach a bucket. Nothing but the endpoint is contacted, so credentials are never looked for elsewhere.
type S3 struct {
	Endpoint, Region                   string
	AccessKey, SecretKey, SessionToken string
}

type bucket struct {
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
	transport.Proxy, transport.MaxIdleConnsPerHost = nil, transport.MaxIdleConns
	client, err := minio.New(u.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(s3.AccessKey, s3.SecretKey, s3.SessionToken),
		Region: cmp.Or(s3.Region, s3utils.GetRegionFromURL(*u), "us-east-1"),
		Secure: u.Scheme == "https", Transport: transport, MaxRetries: 2,
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(false)
	return &bucket{client, name, strings.Trim(prefix, "/")}, nil
}

func (b *bucket) Put(ctx context.Context, key string, data []byte) error {
	return b.put(ctx, key, data, minio.PutObjectOptions{})
}

func (b *bucket) Create(ctx context.Context, key string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return b.put(ctx, key, data, options)
}

func (b *bucket) put(ctx context.Context, key string, data []byte, options minio.PutObjectOptions) error {
	options.DisableMultipart, options.SendContentMd5, options.DisableContentSha256 = true, true, true
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, key), bytes.NewReader(data), int64(len(data)), options)
	return explain(key, err)
}

func (b *bucket) Get(ctx context.Context, key string) ([]byte, error) {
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
