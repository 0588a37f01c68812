# A revoked or expired token goes on playing behind nginx

**Found by** a tester of the libraries and connectors. 9e1a9ae has it too.

**How it showed.** A hundred players shared a token behind `packaging/nginx-hls.conf`, 40 ms from the relay. For 80 s after it was revoked, nginx still served 89% of their requests.

**Cause.** `proxy_cache_use_stale updating` was meant for playlists, and the check of tokens inherited it. A 401 is not cached, so the old 204 stayed. Every request that overlapped another's question passed on it.

**Fix.** The check uses no stale answer. The rules for other CDNs say so too. In the tester's script, no request passed once the 10 s were over.

**Test.** `test/interop/cdn.test.ts` sends 20 requests at once with the revoked token. It used to stop at the first 401.

**Cost.** Every 10 s, the requests of one token that overlap each ask the relay, and wait for its answer.
