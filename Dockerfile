FROM python:3.11-slim
RUN --mount=type=bind,target=/source pip install --no-cache-dir '/source[avro,kafka,kubernetes,parquet,postgres,protobuf]'
RUN useradd --uid 10001 streamscale
USER 10001
ENTRYPOINT ["streamscale"]
