# The earlier source falls behind before it has shown its lead, and counts for 20 s from then.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms, jitter: 2ms}
    - {between: [r2, r0], rtt: 8ms, jitter: 2ms}
    - {between: [r3, r0], rtt: 8ms, jitter: 2ms}
    - {between: [r4, r0], rtt: 2ms, jitter: 2ms}
    - {between: [r3, r2], free: true, rtt: 6ms, jitter: 2ms}
channels:
  - path: news/one
    tracks: [video, audio]
    frames: 50
    sources:
      - {name: main, at: [r4], guessed: true}
      - {name: spare, at: [r4], skew: 487ms, guessed: true, unstamped: true, jitter: 10ms}
viewers:
  - {at: [r1], join: 1.777s}
faults:
  - {do: lag, sources: {name: main}, at: 3.621s, by: 5.396s}
  - {do: lag, sources: {name: spare}, at: 6.236s, by: 1.867s}
  - {do: lag, sources: {name: main}, at: 3.956s, for: 21.35s, by: 5.964s}
  - {do: lag, sources: {name: main}, at: 8.525s, by: 8.36s}
