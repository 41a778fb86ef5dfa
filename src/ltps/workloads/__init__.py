"""The bundled route-ranking workload: model, synthetic data, scripts and job files."""
