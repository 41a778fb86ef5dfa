"""A seeded, deterministic simulator that runs the production nodes and checks the promises."""

from ltps.simulation.generator import generate_scenario
from ltps.simulation.runner import Simulation, SimulationResult, run_scenario
from ltps.simulation.scenario import Fault, Scenario, create_config
from ltps.simulation.workload import WorkloadOptions

__all__ = [
    "Fault",
    "Scenario",
    "Simulation",
    "SimulationResult",
    "WorkloadOptions",
    "create_config",
    "generate_scenario",
    "run_scenario",
]
