# A source that truncates a group during its trial does not go on carrying for ever.
mesh:
  links:
    - {between: [edge, a], cost: 2, rtt: 4ms}
    - {between: [a, mid, b], cost: 5, rtt: 6ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [a], skew: 198ms, guessed: true}
      - {name: spare, at: [b], cost: 2, guessed: true, batch: 5}
viewers:
  - {at: [edge], join: 827ms}
faults:
  - {do: stall, sources: {name: main}, at: 12.562s, for: 996ms}
  - {do: truncate, sources: {name: main}, at: 21.769s, finish: true}
