# Sessions for HLS players

**Problem.** An HLS player shows its token with every request, and can't renew it. With a token of 25 s, hls.js stopped when that expired. So tokens had to outlast the match, and a leaked link worked as long.

| Option | Verdict |
|---|---|
| Let an expired token fetch everything but the index | Anybody can guess a playlist's name, so that is only a longer token. |
| Keep sessions at the relay | A player that is steered to a neighbour would lose its own. |
| Sign a session with a secret that all relays have | They share none. The public keys of tokens can be worked out from signatures. |
| **A relay seals it with its mesh key, as it does takes** | Chosen. Any relay can check it, and nothing is stored. |
| A setting of the mesh, or on by default | Either would lengthen tokens that were issued to end at a set time, such as for one paid event. So the issuer says it, in a claim. |

The claim is `hls_session`, since a mesh file may already list `session` under `ignored-claims`. An older relay refuses such a token, and does not widen it.
A session has its token's id as its own `jti`, so that pasting a leaked link into `revoked-tokens` ends both.

**Cost.** It holds the relay's certificate, and so has about 1,100 bytes where a token has 300. Each link of a playlist repeats it, unless the playlist is compressed or comes through the packaged cache, where it is in the path.
A relay checks each session once, with two signatures.

# Reports of freezes

CMCD's `bs` is counted on any request that is allowed, so `access` serves as the place for reports, and `<hitless-player>` needs no message of its own on the wire. It reports when its next group comes, to the relay that sent that.
A freeze that never ends is therefore not reported, and one at a dead relay counts at its successor. Any viewer can inflate its own channel's count.

## The details at 4b03ebaa

The manual gives only the outline of these.

**Short tokens**

A token's expiry stops its player, unless it was issued with a session: `hitless token --watch sport/one --expires 1m --hls-session 4h`. An index that is asked for with `?jwt=` then has the session in its links, and every relay takes that for 4 hours, for that channel alone. [Revoking](../docs/runbook.md#revoking) the token or its key ends the session, and so does removing the relay that issued it.
An app or CDN that sends `Authorization` finds the session in the header `Hitless-Session` of `access`, and uses it as the token from then on. The packaged cache does so. A session has about 1,100 bytes.
