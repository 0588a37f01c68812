# What waited through a pause of the ingress is old, though neither timestamps nor numbers show it.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r1], guessed: true}
      - {name: spare, at: [r1], guessed: true, unstamped: true, batch: 5}
viewers:
  - {at: [r1], join: 2.075s}
faults:
  - {do: pause, relays: [r1], at: 2.509s, for: 4.071s}
  - {do: drop, sources: {name: main}, at: 6.673s, for: 859ms}
  - {do: pause, relays: [r1], at: 7.17s, for: 4.271s}
