# The standby sends in batches, and must not be dropped for finishing after the active
# source's short group.
mesh:
  links:
    - {between: [r1, r0], rtt: 36ms}
    - {between: [r2, r1], cost: 5, rtt: 20ms}
channels:
  - path: news/one
    tracks: [video, audio]
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r0], cost: 1, guessed: true}
      - {name: spare, at: [r2], cost: 1, skew: 390ms, guessed: true, batch: 10}
viewers:
  - {at: [r0], join: 5ms}
faults:
  - {do: truncate, sources: {name: main}, at: 13.734s, finish: true}
