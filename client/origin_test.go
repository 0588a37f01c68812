package client_test

// The tests' relays have no quotas.

func (*relay) Enrol(string) (func(), error)       { return func() {}, nil }
func (*relay) Reserve(string, int, func()) func() { return func() {} }
