# A change of lag, sent by every detour of every track, would be over 150 requests in a second.
mesh:
  links:
    - {between: [r1, r0], cost: 2}
    - {between: [r2, r1], free: true, rtt: 14ms}
    - {between: [r3, r1], free: true, rtt: 8ms}
    - {between: [r4, r3]}
    - {between: [r5, r0], rtt: 10ms}
    - {between: [r6, r5], rtt: 2ms}
    - {between: [r4, r2], rtt: 12ms}
    - {between: [r1, r5]}
    - {between: [r3, r0], rtt: 4ms}
    - {between: [r3, r6], rtt: 4ms}
channels:
  - path: news/one
    tracks: [video, audio]
    frames: 50
    sources:
      - {name: main, at: [r3], guessed: true, unstamped: true, batch: 5}
      - {name: spare, at: [r3], skew: 14ms, guessed: true, jitter: 35ms}
viewers:
  - {at: [r0], join: 693ms}
  - {at: [r2], join: 14.12s}
  - {at: [r4], join: 16.136s}
  - {at: [r5], join: 18.314s}
faults:
  - {do: renumber, sources: {name: spare}, at: 16.385s, for: 2.512s, offset: 125000000}
  - {do: renumber, sources: {name: main}, at: 18.003s, for: 4.326s}
  - {do: renumber, sources: {name: main}, at: 20.015s, for: 1.954s}
