"""Log the hit rate of a saved checkpoint on test data."""

from safetensors.torch import load_file
from sessions import SessionRecommender, compute_hit_rate, create_dataset

from ltps.evaluation import open_checkpoint

checkpoint = open_checkpoint()
model = SessionRecommender()
model.load_state_dict(load_file(checkpoint.path), strict=True, assign=True)
checkpoint.log_metrics({"hit_rate": compute_hit_rate(model, create_dataset(1000, seed=2))})
