"""An independent check of Marrowgate's promises, written from its user docs alone."""
