# Every round of detours is spent on a stalled source. The standby's track then returns, behind a slow link.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r3, r1], rtt: 8ms}
    - {between: [r4, r0], rtt: 4ms}
    - {between: [r5, r1], rtt: 2ms}
    - {between: [r6, r4], rtt: 6ms}
    - {between: [r7, r4], rtt: 6ms}
    - {between: [r4, r1], free: true, rtt: 6ms}
    - {between: [r3, r4], rtt: 4ms}
    - {between: [r1, r6], cost: 5, rtt: 2ms}
    - {between: [r7, r5], cost: 100, rtt: 2ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1], guessed: true}
      - {name: spare, at: [r0], guessed: true}
viewers:
  - {at: [r5], join: 1m0.599s}
faults:
  - {do: stall, sources: {name: main}, at: 28.242s}
  - {do: slow, links: [[r7, r4]], at: 28.242s, rate: 18.432kbit}
  - {do: omit, sources: {name: spare, track: audio}, at: 1m0.475s, for: 9.208s}
