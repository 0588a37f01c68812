# Audio seems to be resting beside video, but its reports are only stuck on a slow link.
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 8ms, jitter: 10ms}
    - {between: [r4, r3], free: true, rtt: 8ms, jitter: 10ms}
    - {between: [r5, r1], rtt: 6ms, jitter: 10ms}
    - {between: [r6, r3], cost: 5, rtt: 8ms, jitter: 10ms}
    - {between: [r7, r0], cost: 2, rtt: 6ms, jitter: 10ms}
    - {between: [r2, r7], rtt: 6ms, jitter: 10ms}
    - {between: [r3, r7], free: true, rtt: 6ms, jitter: 10ms}
    - {between: [r2, r5], jitter: 10ms}
    - {between: [r1, r6], jitter: 10ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r5], cost: 2, skew: 150ms, guessed: true, batch: 5, jitter: 10ms}
      - {name: spare, at: [r3], cost: 2, guessed: true, unstamped: true, batch: 10}
viewers:
  - {at: [r4], join: 2.846s}
faults:
  - {do: isolate, relays: [r1, r2], at: 13.238s, for: 3.157s}
  - {do: lag, sources: {name: spare}, at: 13.238s, for: 26.256s, then: jump, by: 5.428s}
  - {do: starve, relays: [r5], at: 14.591s, for: 58ms, speed: 13%}
  - {do: omit, sources: {name: spare, track: video}, at: 15.733s, for: 3.317s}
  - {do: slow, links: [[r2, r5]], at: 15.889s, rate: 46.08kbit}
  - {do: slow, sources: {name: main}, at: 15.889s, for: 2.469s, then: jump}
