# The source in use sends whole groups and falls far behind, the next lags too, and then the edge is starved.
mesh:
  links:
    - {between: [r2, r0], rtt: 8ms}
    - {between: [r2, r3], rtt: 24ms}
    - {between: [r0, r3], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 480ms}
      - {name: spare, at: [r2], batch: 50}
      - {name: third, at: [r2], cost: 1}
viewers:
  - {at: [r2], join: 14.729s}
faults:
  - {do: lag, sources: {name: spare}, at: 16.469s, for: 3.523s, by: 9.113s}
  - {do: lag, sources: {name: main}, at: 16.708s, by: 357ms}
  - {do: starve, relays: [r2], at: 18.453s, for: 2.665s, speed: 13%}
