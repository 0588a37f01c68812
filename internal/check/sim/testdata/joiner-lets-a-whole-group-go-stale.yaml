# At a budget of 3 s, a joiner must not wait for a late source until the whole copy beside it is stale.
mesh:
  links:
    - {between: [r3, r2], rtt: 12ms}
    - {between: [r2, r5], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r2], skew: 138ms, batch: 10}
viewers:
  - {at: [r5], join: 20.501s, budget: 3s}
faults:
  - {do: drop, sources: {name: spare}, at: 15.166s, for: 4.93s}
  - {do: lag, sources: {name: spare}, at: 18.233s, by: 631ms}
