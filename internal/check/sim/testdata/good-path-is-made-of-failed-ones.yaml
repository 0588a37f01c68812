# Three links are slow, and every link of the one good path is also part of a path that has failed.
mesh:
  links:
    - {between: [r1, r0], cost: 100, rtt: 10ms}
    - {between: [r2, r0], cost: 2, rtt: 6ms}
    - {between: [r4, r2], cost: 100, rtt: 4ms}
    - {between: [r5, r0], rtt: 2ms}
    - {between: [r6, r5], cost: 5, rtt: 8ms}
    - {between: [r7, r5], rtt: 10ms}
    - {between: [r1, r7], rtt: 10ms}
    - {between: [r4, r6], free: true, rtt: 4ms}
    - {between: [r6, r7], free: true, rtt: 6ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r7], guessed: true}
      - {name: spare, at: [r4], guessed: true}
viewers:
  - {at: [r2], join: 3.088s}
faults:
  - {do: slow, links: [[r4, r6]], at: 12.875s, rate: 36.864kbit}
  - {do: slow, links: [[r7, r5]], at: 13.875s, rate: 36.864kbit}
  - {do: slow, links: [[r7, r1]], at: 13.821s, for: 20.09s, rate: 20.48kbit}
  - {do: omit, sources: {name: spare, track: audio}, at: 12.904s}
