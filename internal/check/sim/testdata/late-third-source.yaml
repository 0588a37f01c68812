# A source that is 2.3 s late must not be preferred to a healthy one.
mesh:
  links:
    - {between: [r5, r2], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r5], skew: 346ms}
      - {name: spare, at: [r5]}
      - {name: third, at: [r2]}
viewers:
  - {at: [r2], join: 1.662s}
faults:
  - {do: lag, sources: {name: third}, at: 11.784s, by: 2.276s}
  - {do: lag, sources: {name: main}, at: 13.8s, for: 766ms, by: 11.712s}
  - {do: lag, sources: {name: spare}, at: 36.052s, for: 3.735s, by: 9.181s}
