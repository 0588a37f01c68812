"""judge.py DIR [RULE...] judges a kept record again."""
import sys
import check, check_wide


def judge_of(events):
    return check_wide.Wide if any(e['t'] == 'run' and e.get('mode') == 'wide' for e in events) else check.Check


if __name__ == '__main__':
    sys.exit(check.report(sys.argv[1], sys.argv[2:], judge=judge_of(check.load(sys.argv[1]))))
