# Who may link, publish and watch

## The token's algorithm

When a relay dies, its 25,000 viewers present their tokens elsewhere within a few hundred ms, so the cost of one check is
part of a failover. `go test ./internal/auth -bench Authorize -count 3`, one core of a busy AMD EPYC:

| Key | One check | 25,000 | A stolen relay disk |
|---|---|---|---|
| HS256 | 5.0-5.3 µs | 0.13 core-seconds | mints tokens for the whole mesh |
| ES256 | 62-71 µs | 1.5-1.8 core-seconds | holds only the public key |

The same viewers' TLS handshakes cost about 9 core-seconds, so ES256 adds a fifth. `hitless init` makes an ES256 key, since
relays are the machines that face the internet. An operator who wants the fifth back puts an HS256 key in `token-keys.json`.
Sessions have no cache of verified tokens: real viewers each have their own token, and a relay that takes over has seen none of them,
so it would speed up only a benchmark.

An HLS player, though, shows its token four times a group. A profile put the signature at 58% of a playlist's cost and 13% of a 750 KB segment's.
So HLS alone remembers good signatures, until the next reload of the keys, and still checks times and paths at each request.
With one relay core and 16 connections over TLS on loopback, in three runs each on a busy machine:

| Requests a second | Checked each time | Remembered |
|---|---|---|
| Playlists | 7,350-7,720 | 22,700-30,800 |
| Segments | 900-1,640 | 1,580-1,800 |

A cache in the HLS handler with a lifetime of its own would have kept a deleted key working for that long.

The claims and the rules for `root` and the URL's path follow moq-relay's documentation and `moq-token`'s `claims.rs`.
Reading them showed two things that a quick version would have got wrong. An empty string grants everything while an empty list
grants nothing, so our flags refuse an empty prefix, which is what an unset shell variable becomes, and spell "everything" `/`.
And a key can carry a `scope`; ignoring that field would silently widen an imported key.

A source's token lasts a year by default, and a viewer's a day. With one short default, both sources of a channel, issued in the same
minute, would be disconnected in the same minute: the one fault that 1+1 can't hide. A year only puts that day off, so `hitless publish` warns in a token's last 14 days.

## Peers are known by name, not by address

The dialler checks the chain and ignores the host that it dialled. Relays are reached through private addresses, NAT and test proxies
that no certificate can foresee. The name in the certificate is what routing uses, and a link from the mesh file says which name to expect.

## A renewal keeps the hosts

`hitless certs --all` first issued each certificate afresh, from the address and the `--host` flags of that run. Two years on nobody remembers the flags,
and the renewal locked out every viewer who used those names. The hosts are now read from the old certificate. Listing them in the mesh file would
be plainer, but meshes that exist would have lost theirs at the next renewal all the same.

A relay starts with an expired `public-cert`, since its peers never see that one and transit should go on. `hitless check --name` fails on it.

## Revocation is the mesh file

Revocation lists need distributing, and the mesh file is distributed already, so a relay accepts only names that its file lists.
At first that was checked only in the handshake. The test that removes a running relay from the file then showed it still carrying
the channel a minute later: a link lasts while either end lists the other, and the removed relay had kept its old settings, as it does
for any file that it can't use. Now a reload also closes links to names that have left.

The other fix was to have a relay drain when it finds itself missing from the file. That doesn't revoke a relay that ignores the file,
and one bad copy would stop every relay that it omits.

## Revoking a token

A token was checked once, so a source outlived its key by up to a year. Checking every signature again at each reload would cost a full relay 6 core-seconds.
A session instead keeps its token's id and its key's material, and a reload looks both up.

The list is in the mesh file, for the same reason as above. A relay's own list adds to the defaults, where other lists replace them: an override must not bring a token back.
A token without `jti` is known by a digest of its header and claims. A digest of the whole token would not do, because anybody can turn an ECDSA signature into a second valid one.

## Unknown claims are refused

With `root` misspelt, `"get": ""` granted every channel. No rule can tell a misspelt claim from an issuer's own, so all unknown ones are refused, as `moq-auth` 0.2 does.
That breaks tokens with extra claims, and the changelog says so. `aud` has a setting, since some issuers always write it.

`moq-auth` also writes patterns, in which `news/one` means that channel alone. Reading them as prefixes would have been three lines, and would have granted `news/one/hd` too.

## Two certificates

Setting `public-cert` took away the certificate that sources with `--ca ca.crt` trust, and they exited at their next reconnect.

| Option | Why not, or why |
|---|---|
| `--ca` adds to the system's roots | It loosens what the operator pinned, and fails for an internal name or a private authority. |
| Choose by the server name | Sources and browsers usually use the same one. |
| Show sources the mesh's certificate | Sources without `--ca` rely on the public one. |
| **The client names its authority** | It is exact. TLS's `certificate_authorities` extension is for this, but Go doesn't expose it, so it goes in an ALPN token. |

## The details at 85d7d45d

The manual gives only the outline of these.

**Credentials**

- `copied.json`: Each of `relays/NAME`: Lists what `hitless certs` last copied there. No relay reads it.

`hitless certs` carries each change in the mesh's `ca.crt` and `token-keys.json` over to the copies in `relays/NAME`. It keeps what you added or edited in a copy, and prints a line for that and for each removal. If both sides edited one key, it fails until they agree.
In a directory with no `copied.json`, it takes keys and authorities in the form that hitless makes for the mesh's, and all others for yours.

It issues a certificate to each relay that could not start with the one that it has. A renewal keeps `relay.key`.
`hitless init` refuses a directory that holds any credentials. If either command is interrupted, run it again.

**Tokens**

- `seats`: `--seats`: How many subscriptions its holders may have at each relay, not counting catalogs and HLS. A player needs four to change channel. When all are taken, a holder that is silent for 1.5 s loses its own, or for 3 s behind a TCP balancer.

**Backup and restore**

Relays need no backup. To replace one, [install it again](../docs/deployment.md#starting-a-mesh) under its old name, and it learns routes and takes from its peers.
Give it today's files, never those of an old disk image. With old ones it raises `HitlessMeshFilesDiffer`, and still refuses what any relay in its reach has retired, or revoked under `defaults`.
It may link to a removed relay, whose sources and takes the others ignore. If it has obeyed such a take, make your own again.

**Restoring the mesh's directory**

Work in an empty directory. The backup may lack later revocations, keys and certificates, so first copy every running relay's `/etc/hitless` into `../current`, and let those files win. Name a relay that has had every change, here `lon`. The mesh gets back the authorities and token keys that were last copied to it. What you added or edited at one relay stays there.
