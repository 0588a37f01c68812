package auth

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// A bundle is a file that lists whom a relay trusts.
type bundle struct {
	file  string
	split func([]byte) ([]entry, error)
	join  func([]entry) []byte
}

var (
	authorities = bundle{CAFile, splitAuthorities, joinAuthorities}
	tokenKeys   = bundle{TokenKeysFile, splitKeys, joinKeys}
)

// An entry is one authority or token key.
type entry struct {
	name    string // for the operator
	id      string // outlasts an edit, such as of a key's scope
	version string // changes with any edit but of layout
	native  bool   // it has the form in which hitless makes them
	key     string // a token key's fingerprint, which all its entries share
	text    []byte
}

// read takes an empty file for a missing one.
func (b bundle) read(path string) ([]entry, error) {
	data, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	if len(data) == 0 {
		return nil, fs.ErrNotExist
	}
	entries, err := b.split(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return entries, nil
}

func splitAuthorities(data []byte) (entries []entry, err error) {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		e := entry{name: "a block of type " + block.Type, id: fingerprint(block.Bytes), version: fingerprint(block.Bytes)}
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			e.name, e.native = fmt.Sprintf("the authority %q", cert.Subject.CommonName), strings.HasPrefix(cert.Subject.CommonName, authorityPrefix)
		}
		e.text, data = data[:len(data)-len(rest)], rest // with the comments above it
		entries = append(entries, e)
	}
	if entries == nil {
		return nil, errors.New("it holds no PEM certificate")
	}
	return entries, nil
}

func joinAuthorities(entries []entry) (data []byte) {
	for _, e := range entries {
		data = fmt.Appendln(data, strings.TrimSuffix(string(e.text), "\n"))
	}
	return data
}

var isNativeKeyID = regexp.MustCompile(`^[A-Z2-7]{12}$`).MatchString

func splitKeys(data []byte) (entries []entry, err error) {
	keys, err := parseKeys(data)
	if err != nil {
		return nil, err
	}
	listed := map[string]int{} // a key may be there more than once, with different scopes
	for _, k := range keys {
		var fields map[string]any
		if err := json.Unmarshal(k.text, &fields); err != nil {
			return nil, err
		}
		identity := k.KeyID + k.public
		listed[identity]++
		e := entry{name: fmt.Sprintf("the key %q", k.KeyID), id: fingerprint(fmt.Append(nil, identity, listed[identity])), version: fingerprint(indented(fields)), text: k.text}
		e.key = k.fingerprint
		delete(fields, "d")
		e.native = isNativeKeyID(k.KeyID) && slices.Equal(slices.Sorted(maps.Keys(fields)), []string{"alg", "crv", "kid", "kty", "x", "y"})
		entries = append(entries, e)
	}
	return entries, nil
}

func joinKeys(entries []entry) []byte { return indented(map[string]any{"keys": keyTexts(entries)}) }

func keyTexts(entries []entry) []json.RawMessage {
	keys := []json.RawMessage{}
	for _, e := range entries {
		keys = append(keys, e.text)
	}
	return keys
}

func fingerprint(data []byte) string { return fmt.Sprintf("%.16x", sha256.Sum256(data)) }

// indented is for values that can't fail to marshal.
func indented(v any) []byte {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		panic(err)
	}
	return append(data, '\n')
}
