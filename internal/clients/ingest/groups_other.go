//go:build !linux

package ingest

import "syscall"

// onlyJoinedGroups has nothing to do: only Linux delivers other sockets' groups.
func onlyJoinedGroups(string, string, syscall.RawConn) error { return nil }
