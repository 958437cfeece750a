"""Applies the checks to a history and prints the results."""

from collections import Counter

from availability_checks import AVAILABILITY_CHECKS, measure_delay
from safety_checks import SAFETY_CHECKS, select_acknowledged

CHECKS = SAFETY_CHECKS + AVAILABILITY_CHECKS
RECOVERY_ACTIONS = ("start", "SIGCONT", "restore_links")


def print_report(history):
    """Returns whether every check held."""
    fault_counts = Counter(event.action for event in history["fault"] if event.node_ids and event.action not in RECOVERY_ACTIONS)
    print(f"{len(select_acknowledged(history['write']))} acknowledged records; {fault_counts.total()} faults: {dict(fault_counts)}")
    for event in history["expectation"]:
        if event.bound_seconds is not None:
            print(f"  {event.scenario}: {event.condition} after {measure_delay(history, event):.2f} s,"
                  f" bound {event.bound_seconds} s, load average {event.load_average:.0f}")
    has_violation = False
    for check in CHECKS:
        cases = list(check(history))
        violations = [case for case in cases if case]
        outcome = "VIOLATED" if violations else "HELD" if cases else "NOT EXERCISED"
        print(f"{outcome:13} {check.__name__.removeprefix('check_')}: {len(violations)} violations in {len(cases)} cases")
        for violation in violations[:5]:
            print(f"    {violation}")
        has_violation |= bool(violations)
    return not has_violation
