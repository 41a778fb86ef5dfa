from ltps.cli.main import main

main()
